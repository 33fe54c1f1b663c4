//! Reading a dataset from a node. On disk, it appears whole and verified, or not at all.

use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use corvid_api::{Client, Code, Content, Download, Error, GetQuery};
use corvid_core::time::Millis;
use tempfile::{NamedTempFile, TempDir};

use super::output;
use super::patience::Patience;
use super::upload::Source;
use crate::exit::Exit;

const TREE: &str = "tree";

/// Opens the dataset, after having it fetched if it is elsewhere.
pub async fn open(client: &Client, query: &GetQuery, timeout: Millis) -> Result<Download, Error> {
    let (mut patience, mut fetching) = (Patience::new(Some(timeout)), None);
    loop {
        match client.get(query).await {
            Err(error)
                if matches!(
                    error.code(),
                    Some(Code::NotHere | Code::Damaged | Code::CatchingUp)
                ) =>
            {
                // A request ends when the data comes, and a full node may have deleted it again.
                client.fetch(vec![query.name.clone()]).await?;
                fetching.get_or_insert_with(|| output::spinner(format!("fetching {}", query.name)));
                if !patience.pause().await {
                    return Err(error);
                }
            }
            opened => return opened,
        }
    }
}

/// Copies a download to `sink`, and fails if its bytes do not have the hash that was announced.
pub async fn drain(mut download: Download, sink: &mut impl Write) -> anyhow::Result<()> {
    let bar = output::byte_bar(Some(download.content.size));
    let mut hasher = blake3::Hasher::new();
    let cut = "the node broke off, as it does when it finds its copy damaged; try again";
    while let Some(chunk) = download.chunk().await.context(cut)? {
        hasher.update(&chunk);
        sink.write_all(&chunk)?;
        bar.inc(chunk.len() as u64);
    }
    verify(hasher.finalize(), &download.content)?;
    Ok(sink.flush()?)
}

/// Copies one file of a tree to `sink`, once the whole tree has been checked against its hash.
pub async fn drain_file(
    download: Download,
    file: &Path,
    sink: &mut impl Write,
) -> anyhow::Result<()> {
    let missing = |what| Exit::BadInput.because(anyhow!("there is no file {file:?}: {what}"));
    if !download.content.tree {
        return Err(missing("the dataset is not a folder"));
    }
    let mut archive = tempfile::tempfile().context("cannot make a temporary file")?;
    drain(download, &mut archive).await?;
    archive.rewind()?;
    match corvid_tree::extract(io::BufReader::new(archive), file, sink)? {
        true => Ok(sink.flush()?),
        false => Err(missing("the folder has none of that name")),
    }
}

pub fn verify(hash: blake3::Hash, content: &Content) -> anyhow::Result<()> {
    ensure!(hash.to_hex().as_str() == content.hash, "the bytes do not match their hash");
    Ok(())
}

/// A dataset that is being written beside its destination.
pub struct Draft<'a> {
    pub file: NamedTempFile,
    destination: &'a Path,
}

impl<'a> Draft<'a> {
    pub fn new(destination: &'a Path) -> anyhow::Result<Self> {
        let folder = folder_of(destination);
        let mut builder = tempfile::Builder::new();
        // As for any new file, the umask decides.
        builder.prefix(".corvid-").permissions(Permissions::from_mode(0o666));
        let file = fs::create_dir_all(folder).and_then(|()| builder.tempfile_in(folder));
        let file = file.with_context(|| format!("cannot write in {}", folder.display()))?;
        Ok(Self { file, destination })
    }

    /// Puts it in place. Something else that is already there stays, unless it is a file and
    /// `replace` is set.
    pub fn publish(mut self, content: &Content, replace: bool) -> anyhow::Result<()> {
        let (destination, shown) = (self.destination, self.destination.display());
        if let Ok(existing) = destination.symlink_metadata() {
            let is_like = if content.tree { existing.is_dir() } else { existing.is_file() };
            if is_like && self.is_in_place(content)? {
                return Ok(());
            }
            if content.tree || !is_like {
                bail!("{shown} is in the way");
            }
            ensure!(replace, "{shown} holds other bytes; --force replaces it");
            // Otherwise a power cut could leave neither the old bytes nor the new.
            self.file.as_file().sync_all()?;
        }
        if content.tree {
            fs::rename(self.unpack()?.path().join(TREE), destination)
        } else {
            self.file.persist(destination).map(drop).map_err(|failure| failure.error)
        }
        .with_context(|| format!("cannot write {shown}"))
    }

    /// Gives a scratch folder that holds the folder [`TREE`].
    fn unpack(&mut self) -> anyhow::Result<TempDir> {
        let scratch = TempDir::with_prefix_in(".corvid-", folder_of(self.destination))?;
        self.file.rewind()?;
        corvid_tree::unpack(io::BufReader::new(&mut self.file), &scratch.path().join(TREE))?;
        Ok(scratch)
    }

    fn is_in_place(&mut self, content: &Content) -> anyhow::Result<bool> {
        let Ok(hash) = hash_of(self.destination) else { return Ok(false) };
        // An archive from another `tar` has another hash than the same files get here.
        Ok(verify(hash, content).is_ok()
            || content.tree && hash == hash_of(&self.unpack()?.path().join(TREE))?)
    }
}

/// Makes a published file, or all under a folder, durable. Its owner may release the fleet's
/// copies next.
pub fn sync(path: &Path) -> anyhow::Result<()> {
    let sync = || {
        let file = File::open(path)?;
        if file.metadata()?.is_dir() {
            // One call, where a plan's results would take an fsync each.
            return Ok(rustix::fs::syncfs(file)?);
        }
        file.sync_all()?;
        File::open(folder_of(path))?.sync_all()
    };
    sync().with_context(|| format!("cannot sync {}", path.display()))
}

fn hash_of(path: &Path) -> anyhow::Result<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    // With a folder before it, a file named `-` is not standard input.
    Source::at(&Path::new(".").join(path)).write_to(&mut hasher)?;
    Ok(hasher.finalize())
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
