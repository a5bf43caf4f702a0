//! Open directories and files. Each operation checks its process and its disk, counts itself, and may meet a fault.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rustix::io::Errno;

use super::inode::{DirectoryChange, DirectoryInode, FileInode, Inode, list_sectors};
use super::{Fault, IoCounts, Machine, SimulatedDisk};
use crate::journal::batch::BLOCK_BYTES;
use crate::platform::{Caching, Directory, FileReader, FileWriter, LockGuard};

#[derive(Clone)]
pub(super) struct Handle {
    pub machine: Arc<Mutex<Machine>>,
    pub process_id: u64,
    pub disk_name: Arc<str>,
}

/// Excludes all other operations.
struct Operation<'a> {
    machine: MutexGuard<'a, Machine>,
    disk_name: &'a str,
    /// The error of a [`Fault`] that lets the process continue.
    injected_error: Option<Errno>,
}

impl Operation<'_> {
    fn get_disk(&mut self) -> &mut SimulatedDisk {
        self.machine.disks.get_mut(self.disk_name).expect("a disk is never removed")
    }

    fn get_free_bytes(&mut self) -> u64 {
        let disk = self.get_disk();
        disk.capacity_bytes.saturating_sub(disk.root.lock().count_bytes())
    }
}

impl Handle {
    fn start_operation(&self) -> io::Result<Operation<'_>> {
        let mut operation =
            Operation { machine: self.machine.lock(), disk_name: &self.disk_name, injected_error: None };
        if operation.machine.process_id != self.process_id {
            return Err(io::Error::other("the simulated process has ended"));
        }
        if operation.get_disk().is_failed { Err(Errno::IO.into()) } else { Ok(operation) }
    }

    /// Starts an operation that writes or syncs, and increments the count that `get_count` selects.
    fn start_step(&self, get_count: fn(&mut IoCounts) -> &mut u64, needs_space: bool) -> io::Result<Operation<'_>> {
        let mut operation = self.start_operation()?;
        if operation.get_disk().is_read_only {
            return Err(Errno::ROFS.into());
        }
        *get_count(&mut operation.get_disk().counts) += 1;
        let machine = &mut *operation.machine;
        machine.step_count += 1;
        match machine.faults.remove(&(machine.step_count - 1)) {
            Some(Fault::PowerLoss) => machine.cut_power(),
            Some(Fault::Kill) => machine.process_id += 1,
            Some(Fault::IoError) => operation.injected_error = Some(Errno::IO),
            Some(Fault::DiskFull) if needs_space => operation.injected_error = Some(Errno::NOSPC),
            Some(Fault::DiskFull) | None => (),
        }
        match operation.machine.process_id == self.process_id {
            true => Ok(operation),
            false => Err(io::Error::other("the simulated process has ended")),
        }
    }

    fn start_metadata_step(&self, needs_space: bool) -> io::Result<Operation<'_>> {
        let operation = self.start_step(|counts| &mut counts.metadata_count, needs_space)?;
        operation.injected_error.map_or(Ok(operation), |error| Err(error.into()))
    }
}

pub(super) struct SimulatedDirectory {
    pub handle: Handle,
    pub path: PathBuf,
    pub inode: Arc<Mutex<DirectoryInode>>,
}

impl SimulatedDirectory {
    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        let _operation = self.handle.start_operation()?;
        Ok(self.inode.lock().entries.get(name).cloned().ok_or(ErrorKind::NotFound)?)
    }

    fn open_file(&self, name: &str, caching: Caching) -> io::Result<Box<SimulatedFile>> {
        let Inode::File(inode) = self.find_inode(name)? else { return Err(ErrorKind::IsADirectory.into()) };
        Ok(Box::new(SimulatedFile { handle: self.handle.clone(), inode, caching }))
    }

    fn change_entries(&self, change: DirectoryChange) -> io::Result<()> {
        let _operation = self.handle.start_metadata_step(change.iter().any(|(_, inode)| inode.is_some()))?;
        self.inode.lock().change_entries(change);
        Ok(())
    }
}

impl Directory for SimulatedDirectory {
    fn path(&self) -> &Path {
        &self.path
    }

    fn id(&self) -> (u64, u64) {
        (0, self.inode.lock().id)
    }

    fn list_names(&self) -> io::Result<Vec<String>> {
        let _operation = self.handle.start_operation()?;
        Ok(self.inode.lock().entries.keys().cloned().collect())
    }

    fn get_file_length(&self, name: &str) -> io::Result<u64> {
        Ok(if let Inode::File(file) = self.find_inode(name)? { file.lock().bytes.len() as u64 } else { 0 })
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>> {
        let Inode::Directory(inode) = self.find_inode(name)? else { return Err(ErrorKind::NotADirectory.into()) };
        Ok(Arc::new(Self { handle: self.handle.clone(), path: self.path.join(name), inode }))
    }

    fn create_directory(&self, name: &str) -> io::Result<()> {
        if self.find_inode(name).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let mut machine = self.handle.machine.lock();
        machine.next_inode_id += 1;
        let inode = Inode::Directory(DirectoryInode::new(machine.next_inode_id));
        drop(machine);
        self.change_entries(vec![(name.to_owned(), Some(inode))])
    }

    fn open_reader(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileReader>> {
        Ok(self.open_file(name, caching)?)
    }

    fn open_writer(&self, name: &str) -> io::Result<Box<dyn FileWriter>> {
        Ok(self.open_file(name, Caching::Buffered)?)
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileWriter>> {
        match self.open_file(name, caching) {
            Ok(file) => self.handle.start_metadata_step(false).map(|_operation| file.inode.lock().set_length(0))?,
            Err(_) => self.change_entries(vec![(name.to_owned(), Some(Inode::File(Arc::default())))])?,
        }
        Ok(self.open_file(name, caching)?)
    }

    fn truncate_file(&self, name: &str, length: u64) -> io::Result<()> {
        let file = self.open_file(name, Caching::Buffered)?;
        self.handle.start_metadata_step(false).map(|_operation| file.inode.lock().set_length(length as usize))?;
        FileReader::sync(&*file)
    }

    fn rename(&self, name: &str, new_name: &str) -> io::Result<()> {
        if let Ok(Inode::Directory(_)) = self.find_inode(new_name) {
            return Err(ErrorKind::DirectoryNotEmpty.into());
        }
        self.change_entries(vec![(name.to_owned(), None), (new_name.to_owned(), Some(self.find_inode(name)?))])
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.open_file(name, Caching::Buffered)?;
        self.change_entries(vec![(name.to_owned(), None)])
    }

    fn remove_entry(&self, name: &str) -> io::Result<()> {
        if let Inode::Directory(_) = self.find_inode(name)? {
            let directory = self.open_directory(name)?;
            directory.list_names()?.iter().try_for_each(|name| directory.remove_entry(name))?;
        }
        self.change_entries(vec![(name.to_owned(), None)])
    }

    fn sync(&self) -> io::Result<()> {
        let operation = self.handle.start_step(|counts| &mut counts.sync_count, false)?;
        operation.injected_error.map_or(Ok(()), Err)?;
        self.inode.lock().sync();
        Ok(())
    }

    fn try_lock(&self, name: &str) -> io::Result<LockGuard> {
        let inode = if name == "." { Inode::Directory(self.inode.clone()) } else { self.find_inode(name)? };
        let (_operation, process_id) = (self.handle.start_operation()?, self.handle.process_id);
        match change_lock_owner(&inode, |owner| owner.replace(process_id) != Some(process_id)) {
            true => Ok(Box::new(SimulatedLock { inode, process_id })),
            false => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        Ok(self.handle.start_operation()?.get_free_bytes())
    }

    fn get_write_alignment(&self) -> io::Result<usize> {
        self.handle.start_operation().map(|_| BLOCK_BYTES)
    }
}

struct SimulatedLock {
    inode: Inode,
    process_id: u64,
}

impl Drop for SimulatedLock {
    fn drop(&mut self) {
        change_lock_owner(&self.inode, |owner| owner.take_if(|owner| *owner == self.process_id));
    }
}

fn change_lock_owner<T>(inode: &Inode, change_owner: impl FnOnce(&mut Option<u64>) -> T) -> T {
    match inode {
        Inode::File(file) => change_owner(&mut file.lock().lock_owner),
        Inode::Directory(directory) => change_owner(&mut directory.lock().lock_owner),
    }
}

struct SimulatedFile {
    handle: Handle,
    inode: Arc<Mutex<FileInode>>,
    caching: Caching,
}

impl FileReader for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.handle.start_operation().map(|_operation| self.inode.lock().bytes.len() as u64)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut operation = self.handle.start_operation()?;
        let counts = &mut operation.get_disk().counts;
        counts.read_count += 1;
        counts.read_bytes += bytes.len() as u64;
        let Machine { read_error_percent, random, .. } = &mut *operation.machine;
        if *read_error_percent > 0 && random.random_ratio(*read_error_percent, 100) {
            return Err(Errno::IO.into());
        }
        let (inode, offsets) = (self.inode.lock(), offset as usize..(offset as usize).saturating_add(bytes.len()));
        if inode.bad_sectors.range(list_sectors(offsets.clone())).next().is_some() {
            return Err(Errno::IO.into());
        }
        if !bytes.is_empty() {
            bytes.copy_from_slice(inode.bytes.get(offsets).ok_or(ErrorKind::UnexpectedEof)?);
        }
        Ok(())
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if self.caching != Caching::Direct {
            return Err(ErrorKind::Unsupported.into());
        }
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
    }

    fn prefetch_bytes(&self, _offset: u64, _length: u32) -> io::Result<()> {
        self.handle.start_operation().map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        let mut operation = self.handle.start_step(|counts| &mut counts.sync_count, false)?;
        match operation.injected_error {
            Some(_) => self.inode.lock().sync_partially(&mut operation.machine.random),
            None => self.inode.lock().sync(),
        }
        Ok(operation.injected_error.map_or(Ok(()), Err)?)
    }

    fn evict_pages(&self) -> io::Result<()> {
        self.handle.start_operation().map(|_operation| self.inode.lock().evict_pages())
    }
}

impl FileWriter for SimulatedFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut operation = self.handle.start_step(|counts| &mut counts.write_count, true)?;
        let max_end = operation.get_free_bytes() + self.inode.lock().bytes.len() as u64;
        let max_length = match operation.injected_error {
            Some(_) => operation.machine.random.random_range(0..=bytes.len()),
            None => bytes.len(),
        };
        let length = max_end.saturating_sub(offset).min(max_length as u64) as usize;
        let error = operation.injected_error.or((length < bytes.len()).then_some(Errno::NOSPC));
        // A short write ends at a page.
        let length = if error.is_some() { length - length % BLOCK_BYTES } else { length };
        operation.get_disk().counts.written_bytes += length as u64;
        if length > 0 {
            self.inode.lock().write_at(&bytes[..length], offset as usize);
        }
        Ok(error.map_or(Ok(()), Err)?)
    }

    fn sync(&mut self) -> io::Result<()> {
        FileReader::sync(self)
    }
}
