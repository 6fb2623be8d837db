//! One file's subfolder of the shared folder. Anyone in the branch may have put anything there.
//!
//! So no link is followed, whenever it was made. On Unix every name is looked up from the open subfolder. On
//! Windows a folder that is open cannot be replaced, so its path stays true.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub(super) struct Subfolder {
    path: PathBuf,
    handle: File,
}

impl Subfolder {
    /// Fails if `path` is a link.
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), handle: system::open_folder(path)? })
    }

    /// The shared folder itself is never made, since it may be a drive that has yet to be mounted.
    pub(super) fn open_or_make(path: &Path) -> io::Result<Self> {
        match fs::create_dir(path) {
            Err(error) if !path.exists() => Err(error),
            Err(_) => Self::open(path),
            Ok(()) => {
                let new = Self::open(path)?;
                #[cfg(unix)]
                new.share_like_its_parent()?;
                Ok(new)
            }
        }
    }

    /// Fails unless `name` is a regular file, since reading a pipe or a device may never end.
    pub(super) fn open_file(&self, name: &str) -> io::Result<File> {
        let file = self.open_entry(name)?;
        if file.metadata()?.is_file() { Ok(file) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    /// Writes a file that any terminal can read, and that none sees until it is whole.
    pub(super) fn write_whole(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary = format!(".{:032x}", rand::random::<u128>());
        let written = self.create(&temporary)?.write_all(bytes);
        written
            .and_then(|()| self.rename(&temporary, name))
            .inspect_err(|_| _ = self.remove(temporary.as_ref()))
    }

    /// Deletes its files, and then itself. Terminals make no folder within it, so none is entered.
    pub(super) fn delete(self) -> io::Result<()> {
        self.path.read_dir()?.flatten().for_each(|entry| _ = self.remove(&entry.file_name()));
        let Self { path, handle } = self;
        drop(handle);
        fs::remove_dir(path)
    }
}

#[cfg(unix)]
mod system {
    use std::ffi::OsStr;
    use std::fs::{File, Permissions};
    use std::io;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};
    use std::path::Path;

    use rustix::fs::{AtFlags, Mode, OFlags, open, openat, renameat, unlinkat};

    const AS_IT_IS: OFlags =
        OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::NOCTTY).union(OFlags::CLOEXEC);

    pub(super) fn open_folder(path: &Path) -> io::Result<File> {
        Ok(open(path, AS_IT_IS | OFlags::DIRECTORY, Mode::empty())?.into())
    }

    /// A network drive may have no such permissions.
    fn set_mode(file: &File, mode: u32) {
        file.set_permissions(Permissions::from_mode(mode)).ok();
    }

    impl super::Subfolder {
        /// Other terminals may have other accounts, so they get what the operator gave them on the folder.
        pub(super) fn share_like_its_parent(&self) -> io::Result<()> {
            let parent = self.path.parent().expect("it is in the shared folder");
            set_mode(&self.handle, parent.metadata()?.mode() & 0o777);
            Ok(())
        }

        pub(super) fn open_entry(&self, name: &str) -> io::Result<File> {
            Ok(openat(&self.handle, name, AS_IT_IS, Mode::empty())?.into())
        }

        pub(super) fn create(&self, name: &str) -> io::Result<File> {
            let flags = AS_IT_IS | OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
            let file = openat(&self.handle, name, flags, Mode::RUSR | Mode::WUSR)?.into();
            set_mode(&file, 0o644);
            Ok(file)
        }

        pub(super) fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            Ok(renameat(&self.handle, from, &self.handle, to)?)
        }

        pub(super) fn remove(&self, name: &OsStr) -> io::Result<()> {
            Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
        }
    }
}

#[cfg(windows)]
mod system {
    use std::ffi::OsStr;
    use std::fs::{self, File};
    use std::io;
    use std::os::windows::fs::OpenOptionsExt;
    use std::path::Path;

    use windows_sys::Win32::Storage::FileSystem::{
        FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT, FILE_SHARE_READ, FILE_SHARE_WRITE,
    };

    pub(super) fn open_folder(path: &Path) -> io::Result<File> {
        let folder = File::options()
            .read(true)
            .share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE)
            .custom_flags(FILE_FLAG_BACKUP_SEMANTICS | FILE_FLAG_OPEN_REPARSE_POINT)
            .open(path)?;
        // A link or a junction does not count as a folder here.
        if folder.metadata()?.is_dir() {
            Ok(folder)
        } else {
            Err(io::ErrorKind::NotADirectory.into())
        }
    }

    impl super::Subfolder {
        pub(super) fn open_entry(&self, name: &str) -> io::Result<File> {
            let path = self.path.join(name);
            File::options().read(true).custom_flags(FILE_FLAG_OPEN_REPARSE_POINT).open(path)
        }

        pub(super) fn create(&self, name: &str) -> io::Result<File> {
            File::create_new(self.path.join(name))
        }

        pub(super) fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            fs::rename(self.path.join(from), self.path.join(to))
        }

        pub(super) fn remove(&self, name: &OsStr) -> io::Result<()> {
            fs::remove_file(self.path.join(name))
        }
    }
}
