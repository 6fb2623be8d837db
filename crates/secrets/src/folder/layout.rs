//! A folder's record of the service that its cluster is part of.

use protocol::cells::Layout;

use super::{AUTHORITY, Folder, GATEWAY_LAYOUT, LAYOUT, certificate_file};
use crate::{Error, Role};

impl Folder {
    /// The layout that an anchor which uses this folder last had. `None` for a cluster on its own.
    pub fn layout(&self) -> Option<Layout> {
        serde_json::from_str(&self.read_own(LAYOUT).ok()?).ok()
    }

    /// Records the layout that the ledger has.
    pub fn set_layout(&self, layout: &Layout) -> Result<(), Error> {
        self.write_layout(LAYOUT, layout)
    }

    /// The layout that a gateway starts from: the later of the anchor's and its own.
    pub fn gateway_layout(&self) -> Option<Layout> {
        let own = self.read(GATEWAY_LAYOUT).ok().and_then(|text| serde_json::from_str(&text).ok());
        self.layout().into_iter().chain(own).max_by_key(|layout| layout.revision)
    }

    /// Records the latest layout that a gateway has heard of.
    pub fn set_gateway_layout(&self, layout: &Layout) -> Result<(), Error> {
        self.write_layout(GATEWAY_LAYOUT, layout)
    }

    /// Makes `new` the folder of another cell, or of a directory, of the same service. It gets the
    /// certificates, the keys and the layout, and nothing that belongs to this folder's own cluster.
    pub fn copy_for_new_cluster(&self, new: &Self) -> Result<(), Error> {
        if new.exists() {
            return Err(Error::Exists(new.0.clone()));
        }
        let [anchor, gateway] = [Role::Anchor, Role::Gateway].map(certificate_file);
        let (anchor, gateway) = (self.read_own(anchor)?, self.read_own(gateway)?);
        let (authority, export) = (self.read_own(AUTHORITY)?, self.export_with_all_revocations()?);
        if let Some(layout) = self.layout() {
            new.make()?;
            new.set_layout(&layout)?;
        }
        new.restore(&authority, &anchor, &gateway, export)
    }

    fn write_layout(&self, name: &str, layout: &Layout) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.write(name, &(serde_json::to_string(layout).expect("it is plain data") + "\n"))
    }
}
