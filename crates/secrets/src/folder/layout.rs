//! A folder's record of the service that its cluster is part of.

use protocol::Address;
use protocol::cells::Layout;
use protocol::cells::operating::SecretsOrigin;

use super::{ANCHORS, CLUSTER, EXPORT, Folder, GATEWAY_LAYOUT, LAYOUT};
use crate::Error;

const ORIGIN: &str = "origin.json";

impl Folder {
    /// The layout that an anchor which uses this folder last had. `None` for a cluster on its own.
    pub fn layout(&self) -> Option<Layout> {
        serde_json::from_str(&self.read_own(LAYOUT).ok()?).ok()
    }

    /// The same, but a record that cannot be read still shows that there is a service, and gives an empty layout.
    pub fn service(&self) -> Option<Layout> {
        self.0.join(LAYOUT).exists().then(|| self.layout().unwrap_or_default())
    }

    /// Records the layout that the ledger has.
    pub fn set_layout(&self, layout: &Layout) -> Result<(), Error> {
        // A new directory must remember whose secrets it has until it has taken that service over.
        if layout.is_new() {
            self.set_origin(self.origin())?;
        }
        self.write_layout(LAYOUT, layout)
    }

    /// The only cluster that can found a service with these secrets, and leave out no other that has them.
    /// For the secrets of several cells it is their directory, since none of the cells could.
    pub fn origin(&self) -> SecretsOrigin {
        let cluster = match self.layout().filter(|layout| !layout.cells.is_empty()) {
            Some(layout) if layout.cells.len() > 1 => Some(layout.directory.cluster),
            Some(layout) => layout.cells.values().next().map(|cell| cell.description.cluster),
            None => match serde_json::from_str(&self.read_own(ORIGIN).unwrap_or_default()) {
                Ok(recorded) => recorded,
                Err(_) => return SecretsOrigin::Unknown,
            },
        };
        cluster.map_or(SecretsOrigin::Unchecked, SecretsOrigin::Cluster)
    }

    /// Records that, for as long as the folder has no layout with a cell in it.
    pub fn set_origin(&self, origin: SecretsOrigin) -> Result<(), Error> {
        let cluster = match origin {
            SecretsOrigin::Cluster(cluster) => Some(cluster),
            SecretsOrigin::Unchecked => None,
            SecretsOrigin::Unknown => return Ok(()),
        };
        self.write(ORIGIN, &(serde_json::to_string(&cluster).expect("it is a number") + "\n"))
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

    /// The [`files`](Self::files) for a server of another cell, or of a directory, whose cluster has yet to be
    /// founded by `anchors`. They have the same certificates, keys and layout.
    pub fn files_for_new_cluster(
        &self,
        anchors: &[Address],
    ) -> Result<Vec<(String, String)>, Error> {
        let mut files = self.files()?;
        files.retain(|(name, _)| ![ANCHORS, CLUSTER, EXPORT].contains(&name.as_str()));
        files.insert(0, (EXPORT.into(), self.reopened_export()?));
        if !anchors.is_empty() {
            files.insert(0, (ANCHORS.into(), anchors.join("\n") + "\n"));
        }
        Ok(files)
    }

    /// Makes `new` the folder of another cell, or of a directory, of the same service.
    pub fn copy_for_new_cluster(&self, new: &Self) -> Result<(), Error> {
        if new.exists() {
            return Err(Error::Exists(new.0.clone()));
        }
        new.make()?;
        new.set_founding_access(self.saved_access()?.choice)?;
        new.fill(&self.files_for_new_cluster(&[])?)?;
        let own = self.cluster()?.or(self.export()?.ledger.map(|ledger| ledger.cluster));
        new.set_origin(match new.origin() {
            known @ SecretsOrigin::Cluster(_) => known,
            _ => own.map_or(SecretsOrigin::Unknown, SecretsOrigin::Cluster),
        })
    }

    /// Forgets the service, so that a cluster which is founded from this folder is on its own.
    pub(super) fn forget_layouts(&self) {
        for name in [LAYOUT, GATEWAY_LAYOUT, ORIGIN] {
            std::fs::remove_file(self.0.join(name)).ok();
        }
    }

    fn write_layout(&self, name: &str, layout: &Layout) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.write(name, &(serde_json::to_string(layout).expect("it is plain data") + "\n"))
    }
}
