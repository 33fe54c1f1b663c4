//! Telling where a check's output differs from the stored result.

use std::fs::File;
use std::io::{self, BufReader, Cursor, Read, Seek};
use std::path::Path;

use corvid_core::io::{Event, Job};
use corvid_core::pack::Extent;
use corvid_runner::{Content, Output};
use corvid_store::Store;

use crate::handle::{Handle, Stopped, on_disk};

/// A stored result, with the file of the program's folder that it was cut from, if it is one of several.
type Stored = (String, Option<String>, Extent);

/// Gives the output back. The node compares hashes itself, so an error here costs only these words.
pub async fn tell(handle: &Handle, job: &Job, output: Output) -> Result<Output, Stopped> {
    let several = job.outputs.iter().map(|it| (it.name.clone(), Some(it.file.clone())));
    let only = job.outputs.is_empty().then(|| (job.name.clone(), None));
    let names = Vec::from_iter(several.chain(only));
    let stored = handle.peek(move |node, _| {
        let find = |(name, file): (String, _)| Some((node.locate(&name)?.1, name, file));
        Vec::from_iter(names.into_iter().filter_map(find).map(|(at, name, file)| (name, file, at)))
    });
    let (mut stored, store): (Vec<Stored>, _) = (stored.await?, handle.store().clone());
    stored.retain(|it| it.2.blob != output.blob);
    if stored.is_empty() {
        return Ok(output);
    }
    let bytes = stored.iter().map(|it| it.2.blob.size).fold(output.blob.size, u64::saturating_add);
    let compare = move || {
        let mut places = stored.iter().map(|it| match &output.content {
            Content::Bytes(bytes) => locate(&store, it, Cursor::new(bytes)),
            Content::File(path) => locate(&store, it, BufReader::new(File::open(path)?)),
        });
        (places.find_map(|it| it.ok().flatten()), output)
    };
    let (place, output) = on_disk(bytes, compare).await;
    if let Some(place) = place {
        handle.tell(Event::Differs(job.id, place));
    }
    Ok(output)
}

fn locate(
    store: &Store,
    (name, file, extent): &Stored,
    output: impl Read + Seek + Send,
) -> io::Result<Option<String>> {
    let (stored, is_folder) = (store.read(*extent).map_err(io::Error::other)?, extent.blob.tree);
    let found = match file {
        None => corvid_tree::differences(stored, output, is_folder)?,
        Some(file) => std::thread::scope(|scope| {
            let (part, sink) = io::pipe()?;
            // It fails, unheeded, once the reader has seen enough.
            std::thread::Builder::new()
                .spawn_scoped(scope, || corvid_tree::cut(output, Path::new(file), sink))?;
            corvid_tree::differences(stored, part, is_folder)
        })?,
    };
    Ok(found.first().map(|place| format!("{name}, where {place}")))
}
