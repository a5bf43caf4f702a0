//! Lets a test on real files change the free space, and wrap the writes of segments.

use std::fmt::Debug;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::{Caching, Directory, FileReader, FileWriter, LockGuard, NativePlatform, Platform};

pub trait Interceptor: Debug + Send + Sync {
    /// Returns the free space of the file system that holds `directory`.
    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64>;

    /// Wraps the new segment `file` at `path`.
    fn wrap_segment(&self, _path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        file
    }

    /// Precedes each read of a segment, which fails with its error.
    fn check_read(&self) -> io::Result<()> {
        Ok(())
    }

    /// Replaces the `actual` result of [`Directory::get_write_alignment`].
    fn get_write_alignment(&self, actual: usize) -> io::Result<usize> {
        Ok(actual)
    }
}

/// Returns the [`NativePlatform`] with the changes of `interceptor`.
pub fn intercept_platform(interceptor: impl Interceptor + 'static) -> Arc<dyn Platform> {
    Arc::new(InterceptedPlatform { inner: NativePlatform, interceptor: Arc::new(interceptor) })
}

macro_rules! forward_methods {
    ($(fn $method:ident($($parameter:ident: $type:ty),*) -> $result:ty;)*) => {
        $(fn $method(&self, $($parameter: $type),*) -> $result { self.inner.$method($($parameter),*) })*
    };
}

#[derive(Debug)]
struct InterceptedPlatform {
    inner: NativePlatform,
    interceptor: Arc<dyn Interceptor>,
}

impl Platform for InterceptedPlatform {
    fn open_directory(&self, path: &Path) -> io::Result<Arc<dyn Directory>> {
        Ok(Arc::new(InterceptedDirectory {
            inner: self.inner.open_directory(path)?,
            interceptor: self.interceptor.clone(),
        }))
    }

    forward_methods! {
        fn create_directory(path: &Path) -> io::Result<()>;
        fn get_monotonic_time() -> Instant;
        fn get_unix_time() -> Duration;
        fn generate_random_bytes() -> [u8; 32];
        fn has_threads() -> bool;
    }
}

struct InterceptedDirectory {
    inner: Arc<dyn Directory>,
    interceptor: Arc<dyn Interceptor>,
}

impl Directory for InterceptedDirectory {
    forward_methods! {
        fn path() -> &Path;
        fn id() -> (u64, u64);
        fn list_names() -> io::Result<Vec<String>>;
        fn get_file_length(name: &str) -> io::Result<u64>;
        fn create_directory(name: &str) -> io::Result<()>;
        fn open_writer(name: &str) -> io::Result<Box<dyn FileWriter>>;
        fn truncate_file(name: &str, length: u64) -> io::Result<()>;
        fn rename(name: &str, new_name: &str) -> io::Result<()>;
        fn remove_file(name: &str) -> io::Result<()>;
        fn remove_entry(name: &str) -> io::Result<()>;
        fn sync() -> io::Result<()>;
        fn try_lock(name: &str) -> io::Result<LockGuard>;
    }

    fn open_directory(&self, name: &str) -> io::Result<Arc<dyn Directory>> {
        Ok(Arc::new(Self { inner: self.inner.open_directory(name)?, interceptor: self.interceptor.clone() }))
    }

    fn open_reader(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileReader>> {
        let inner = self.inner.open_reader(name, caching)?;
        Ok(match caching {
            Caching::Direct => Box::new(InterceptedReader { inner, interceptor: self.interceptor.clone() }),
            Caching::Buffered => inner,
        })
    }

    fn create_file(&self, name: &str, caching: Caching) -> io::Result<Box<dyn FileWriter>> {
        let file = self.inner.create_file(name, caching)?;
        Ok(match caching {
            Caching::Direct => self.interceptor.wrap_segment(&self.path().join(name), file),
            Caching::Buffered => file,
        })
    }

    fn get_available_bytes(&self) -> io::Result<u64> {
        self.interceptor.get_available_bytes(self.path())
    }

    fn get_write_alignment(&self) -> io::Result<usize> {
        self.interceptor.get_write_alignment(self.inner.get_write_alignment()?)
    }
}

struct InterceptedReader {
    inner: Box<dyn FileReader>,
    interceptor: Arc<dyn Interceptor>,
}

impl FileReader for InterceptedReader {
    forward_methods! {
        fn get_length() -> io::Result<u64>;
        fn prefetch_bytes(offset: u64, length: u32) -> io::Result<()>;
        fn sync() -> io::Result<()>;
        fn evict_pages() -> io::Result<()>;
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.interceptor.check_read().and_then(|()| self.inner.read_exact_at(bytes, offset))
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.interceptor.check_read().and_then(|()| self.inner.read_uncached(offset, length))
    }
}
