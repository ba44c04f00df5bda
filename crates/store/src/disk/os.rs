//! The operating system's files.

use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;

use super::{Access, Disk, DiskFile, FileId, Lock, SharedWords};

/// The real file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsDisk;

impl Disk for OsDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn DiskFile>> {
        let file = OpenOptions::new()
            .read(true)
            .write(access != Access::Read)
            .create(access == Access::Create)
            .create_new(access == Access::CreateNew)
            .mode(0o600)
            .open(path)?;
        Ok(Box::new(OsFile(file)))
    }

    fn create_dir_all(&self, dir: &Path) -> io::Result<()> {
        let dir = std::path::absolute(dir)?;
        let missing: Vec<&Path> = dir.ancestors().take_while(|path| !path.exists()).collect();
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        missing.into_iter().filter_map(Path::parent).try_for_each(|parent| self.sync_dir(parent))
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(dir)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn file_len(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(path)?.len())
    }

    fn identity(&self, path: &Path) -> io::Result<FileId> {
        let status = fs::metadata(path)?;
        let born = status.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let born = born.map(|born| (born.as_secs() as i64, born.subsec_nanos()));
        Ok(FileId { device: status.dev(), inode: status.ino(), born })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn hard_link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        File::open(dir)?.sync_all()
    }

    fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        let status = rustix::fs::statvfs(dir)?;
        Ok(status.f_bavail.saturating_mul(status.f_frsize))
    }

    fn close_soon(&self, files: Box<dyn Send>) {
        // With no thread to be had, they are closed here.
        let _ = std::thread::Builder::new().spawn(move || drop(files));
    }

    fn files_to_spare(&self) -> usize {
        // The other half is for sockets, and for the program that Larch is part of.
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        limit.map_or(usize::MAX, |limit| (limit / 2) as usize)
    }
}

struct OsFile(File);

impl DiskFile for OsFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.0.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn start_sync(&self, offset: u64, len: u64) {
        use std::os::fd::AsRawFd;
        // Without a flag that waits, this leaves any failure for `sync` to report.
        // SAFETY: the call takes no pointer, and the descriptor is open for as long as `self` lives.
        unsafe {
            libc::sync_file_range(self.0.as_raw_fd(), offset as _, len as _, libc::SYNC_FILE_RANGE_WRITE)
        };
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }

    fn allocate(&self, len: u64) -> io::Result<()> {
        if len == 0 {
            return Ok(());
        }
        let allocate = || rustix::fs::fallocate(&self.0, rustix::fs::FallocateFlags::empty(), 0, len);
        match rustix::io::retry_on_intr(allocate) {
            // Copy-on-write file systems such as ZFS cannot promise room to any file.
            Err(rustix::io::Errno::OPNOTSUPP) => self.set_len(len.max(self.size()?)),
            outcome => Ok(outcome?),
        }
    }

    fn links(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.nlink())
    }

    fn lock(&self, kind: Lock) -> io::Result<()> {
        loop {
            let outcome = match kind {
                Lock::Shared => self.0.lock_shared(),
                Lock::Exclusive => self.0.lock(),
            };
            if !outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted) {
                return outcome;
            }
        }
    }

    fn try_lock(&self, kind: Lock) -> io::Result<bool> {
        let outcome = match kind {
            Lock::Shared => self.0.try_lock_shared(),
            Lock::Exclusive => self.0.try_lock(),
        };
        match outcome {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn unlock(&self) -> io::Result<()> {
        self.0.unlock()
    }

    #[cfg(target_os = "linux")]
    fn read_if_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(&self.0, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(length)
    }

    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64, len: u64) {
        // Only a hint: the read that follows reports any real failure.
        let _ = rustix::fs::fadvise(&self.0, offset, len.try_into().ok(), rustix::fs::Advice::WillNeed);
    }

    #[cfg(not(target_os = "linux"))]
    fn prefetch(&self, _offset: u64, _len: u64) {}

    fn share(&self) -> io::Result<Box<dyn SharedWords>> {
        // A power cut can leave the length without the blocks, and touching a hole on a full disk is a signal.
        let file = self.0.metadata()?;
        if file.blocks() * 512 < file.len() {
            self.allocate(file.len())?;
        }
        Ok(Box::new(MmapRaw::map_raw(&self.0)?))
    }
}

impl SharedWords for MmapRaw {
    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, writable and lives as long as `self`; every bit pattern
        // is a valid `AtomicU64`, and other processes touch it only through atomics.
        unsafe { std::slice::from_raw_parts(self.as_mut_ptr().cast(), self.len() / size_of::<u64>()) }
    }
}
