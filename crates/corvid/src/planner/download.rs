//! Reading a dataset from a node. On disk, it appears whole and verified, or not at all.

use std::fs::{self, File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use corvid_api::{Client, Code, Content, Download, Error, GetQuery};
use corvid_core::time::Millis;
use tempfile::NamedTempFile;

use super::output;
use super::patience::Patience;
use super::upload::Source;
use crate::exit::Exit;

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
            if (existing.is_file() || existing.is_dir()) && holds(destination, content) {
                return Ok(());
            }
            if content.tree || !existing.is_file() {
                bail!("{shown} is in the way");
            }
            ensure!(replace, "{shown} holds other bytes; --force replaces it");
            // Otherwise a power cut could leave neither the old bytes nor the new.
            self.file.as_file().sync_all()?;
        }
        if content.tree {
            let scratch = tempfile::TempDir::with_prefix_in(".corvid-", folder_of(destination))?;
            let tree = scratch.path().join("tree");
            self.file.rewind()?;
            corvid_tree::unpack(io::BufReader::new(self.file), &tree)?;
            fs::rename(tree, destination)
        } else {
            self.file.persist(destination).map(drop).map_err(|failure| failure.error)
        }
        .with_context(|| format!("cannot write {shown}"))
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

fn holds(path: &Path, content: &Content) -> bool {
    let mut hasher = blake3::Hasher::new();
    Source::at(path).write_to(&mut hasher).is_ok() && verify(hasher.finalize(), content).is_ok()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
