//! Packs a program, its libraries and its files, with the sites that their checks can name.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cordon_native::identity::hash_libraries;
use cordon_native::{Sites, SitesError};

use super::config::Config;
use super::tree::{Packed, Tree, absolute, is_same_file};
use super::{elf, harness, keys};
use crate::bundle::{
    AS_ROOT, BUNDLE_BYTES_MAX, Bundle, Contents, Entry, LIBRARIES, LOADER, Launch, Manifest,
    REPLAY_LIBRARY, SYSTEM_FOLDERS, Transport, WORKER, compress,
};
use crate::comparing::CHECKED_LIBRARIES;
use crate::{Error, SiteTable};

/// What servers expect of any machine. `files` can replace each.
const SYSTEM_FILES: [(&str, &str); 3] = [
    ("/etc/hosts", "127.0.0.1 localhost\n::1 localhost\n"),
    ("/etc/group", "root:x:0:\nwww-data:x:33:\nserver:x:1000:\nnogroup:x:65534:\n"),
    (
        "/etc/passwd",
        "root:x:0:0::/:/bin/false\nwww-data:x:33:33::/:/bin/false\n\
         server:x:1000:1000::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n",
    ),
];
/// What every kernel says of its machine. The figures are those of `sysinfo` in a replay.
const KERNEL_FILES: [(&str, &str); 5] = [
    ("/.cordon/meminfo", include_str!("meminfo-full.txt")),
    ("/proc/loadavg", "1.00 1.00 1.00 1/200 1000\n"),
    ("/proc/meminfo", include_str!("meminfo.txt")),
    // The C library reads these for `initgroups` and `free`.
    ("/proc/sys/kernel/ngroups_max", "65536\n"),
    ("/proc/sys/vm/overcommit_memory", "0\n"),
];
/// The C library loads this by itself when a thread exits or is cancelled.
const UNWINDER: &str = "libgcc_s.so.1";
/// It loads the libraries in this folder for `iconv_open`.
const CONVERTERS: &str = "gconv";
const HARNESS: &str = "/.cordon/harness";

pub fn is_made_up(path: &str) -> bool {
    SYSTEM_FILES.iter().chain(&KERNEL_FILES).any(|it| it.0 == path)
}

pub fn pack_server(folder: &Path, config: &Config) -> Result<Bundle, Error> {
    pack(Tree::gather(folder, config)?, folder, config, find_program(folder, &config.command[0])?)
}

/// Also returns the files that the bundle was made from.
pub fn pack_harness(folder: &Path, config: &Config) -> Result<(Bundle, Vec<PathBuf>), Error> {
    let (tree, scratch) = (Tree::gather(folder, config)?, tempfile::tempdir()?);
    let program = scratch.path().join("harness");
    let mut inputs = harness::compile(folder, config, &program)?;
    inputs.extend(config.files.values().chain(&config.compile_commands).map(PathBuf::from));
    inputs.insert("service.toml".into());
    let mut bundle = pack(tree, folder, config, (HARNESS.into(), program))?;
    bundle.manifest.launch.command = vec![config.name.clone()];
    bundle.manifest.harness = Some(harness::settings(config)?);
    Ok((bundle, Vec::from_iter(inputs)))
}

/// The bundle tolerates nothing yet, and takes its server's first listener to be a plain stream.
fn pack(
    mut tree: Tree,
    folder: &Path,
    config: &Config,
    (path, source): (PathBuf, PathBuf),
) -> Result<Bundle, Error> {
    let program = tree.read(&source)?;
    let (loader, mut sites) = inspect(&source, &program)?;
    let digest = blake3::hash(&program).into();
    let converts_text = elf::imports(&program, "iconv_open");
    tree.add(&path, Packed { source: source.clone(), bytes: Some(program) })?;
    let place = tree.place(config);
    add_libraries(&mut tree, folder, &loader, &source, converts_text)?;
    // A harness has only the files that its owner has listed, one by one, for every host to read.
    if !config.is_harness() {
        tree.refuse_secret_keys()?;
    }
    for (library, bytes) in tree.files().filter(|(_, bytes)| elf::is_library(bytes)) {
        sites.merge(read_sites(library, bytes)?.unwrap_or_default());
    }
    check_allocators(folder, config, &sites)?;

    let made_up = |bytes| Packed { source: PathBuf::new(), bytes };
    let mut entries = BTreeMap::from(SYSTEM_FOLDERS.map(|path| (path.to_string(), made_up(None))));
    entries.extend(SYSTEM_FILES.map(|(path, text)| (path.into(), made_up(Some(text.into())))));
    if !config.is_harness() {
        entries.extend(KERNEL_FILES.map(|(path, text)| (path.into(), made_up(Some(text.into())))));
    }
    if !config.is_harness()
        && let Ok(hash) = hash_libraries(&loader, &source, folder)
    {
        entries.insert(format!("{CHECKED_LIBRARIES}{}", blake3::Hash::from(hash)), made_up(None));
    }
    if let Some(worker) = &config.worker {
        let list = worker.list().map_err(|it| Error::service(&folder.join("service.toml"), it))?;
        if keys::holds_private_key(&list) {
            return Err(Error::service(folder, "the worker's `environment` has a private key"));
        }
        entries.insert(WORKER.into(), made_up(Some(list)));
        entries.extend(worker.root.then(|| (AS_ROOT.into(), made_up(None))));
    }
    for (path, packed) in tree.entries {
        entries.insert(absolute(&place, &path)?, packed);
    }
    let contents = concatenate(folder, &mut entries)?;
    let entry = |(path, it): (String, Packed)| Entry {
        path,
        size: it.bytes.map(|it| it.len() as u64),
        // Who else may write depends on the umask, and would make builds of one folder differ.
        mode: it.source.metadata().map_or(0o755, |status| status.mode() & 0o755),
    };
    let launch = Launch {
        command: config.command.clone(),
        program: absolute(&place, path.strip_prefix(folder).unwrap_or(&path))?,
        folder: absolute(&place, Path::new(""))?,
        entries: entries.into_iter().map(entry).collect(),
        contents: blake3::hash(&contents).into(),
    };
    let manifest = Manifest {
        name: config.name.clone(),
        max_request_bytes: config.max_request_bytes,
        program: digest,
        transport: Transport::Stream,
        early_snapshot: None,
        launch,
        tolerated: Vec::new(),
        harness: None,
    };
    Ok(Bundle {
        manifest,
        sites: SiteTable::new(&sites),
        benign: Default::default(),
        contents: Contents::InMemory(contents.into()),
    })
}

/// Returns the program's path as the server sees it, and its real path. A bare name is looked for in the
/// service's folder, and then as a shell would.
fn find_program(folder: &Path, word: &str) -> Result<(PathBuf, PathBuf), Error> {
    if folder.join(word).is_file() {
        return Ok((word.into(), folder.join(word)));
    }
    let search = std::env::var_os("PATH").filter(|_| !word.contains('/')).unwrap_or_default();
    let found = std::env::split_paths(&search)
        .map(|it| it.join(word))
        .find(|it| it.is_absolute() && it.is_file());
    let missing =
        "`command` names this program, which does not exist. Build it with `cordon cc` first";
    found.map(|it| (it.clone(), it)).ok_or_else(|| Error::service(&folder.join(word), missing))
}

fn read_sites(source: &Path, bytes: &[u8]) -> Result<Option<Sites>, Error> {
    match Sites::read(bytes) {
        Err(SitesError::NoTable) => Ok(None),
        read => read.map(Some).map_err(|problem| Error::service(source, problem.to_string())),
    }
}

/// Returns the program's loader and sites.
fn inspect(source: &Path, program: &[u8]) -> Result<(PathBuf, Sites), Error> {
    let refuse = |problem| Error::service(source, problem);
    if !elf::is_elf(program) {
        return Err(refuse(
            "it was not built with `cordon cc`. `command` must name the server itself, not a script",
        ));
    }
    let sites = read_sites(source, program)?;
    let sites =
        sites.ok_or_else(|| refuse("it was not built with `cordon cc`, so it has no checks"))?;
    let loader = elf::loader_of(program);
    Ok((
        loader.ok_or_else(|| refuse("only a dynamically linked x86-64 program can be replayed"))?,
        sites,
    ))
}

fn check_allocators(folder: &Path, config: &Config, sites: &Sites) -> Result<(), Error> {
    match config.allocators.iter().find(|it| {
        !sites.has_allocator(&it.function) || sites.has_other_settings(&it.function, &it.settings)
    }) {
        Some(allocator) => Err(Error::service(
            &folder.join("service.toml"),
            format!(
                "{} is in `allocators`, but the program was not compiled with it as one. Check its name, \
                 empty any compiler's cache, and rebuild from clean in this folder, or with CORDON_SERVICE naming this file",
                allocator.function
            ),
        )),
        None => Ok(()),
    }
}

/// Adds what the program needs, and what any module among its files needs.
fn add_libraries(
    tree: &mut Tree,
    folder: &Path,
    loader: &Path,
    program: &Path,
    converts_text: bool,
) -> Result<(), Error> {
    let mut libraries = BTreeMap::new();
    for (module, _) in tree.files().filter(|(_, bytes)| elf::is_library(bytes)) {
        // A module that cannot be loaded here cannot be loaded by the live server either.
        libraries.extend(elf::libraries(loader, module, folder).unwrap_or_default());
    }
    libraries.extend(elf::libraries(loader, program, folder)?);
    let unwinder = libraries.get("libc.so.6").map(|libc| libc.with_file_name(UNWINDER));
    if let Some(unwinder) = unwinder.filter(|it| it.is_file()) {
        libraries.entry(UNWINDER.into()).or_insert(unwinder);
    }
    let converters = libraries.get("libc.so.6").filter(|_| converts_text);
    if let Some(Ok(converters)) = converters.map(|it| it.with_file_name(CONVERTERS).canonicalize())
    {
        tree.add_folder(&converters, &converters, true, 0)?;
    }
    for (name, source) in libraries {
        tree.entries.retain(|_, it| {
            it.source.file_name() != source.file_name() || !is_same_file(&it.source, &source)
        });
        tree.add_file(&Path::new(LIBRARIES).join(name), &source)?;
    }
    let replay = cordon_compiler::replay_library().map_err(|it| Error::Library(it.to_string()))?;
    tree.add_file(Path::new(REPLAY_LIBRARY), &replay)?;
    tree.add_file(Path::new(LOADER), loader)
}

fn concatenate(folder: &Path, entries: &mut BTreeMap<String, Packed>) -> Result<Vec<u8>, Error> {
    let mut plain = Vec::new();
    for bytes in entries.values_mut().filter_map(|it| it.bytes.as_mut()) {
        elf::forget_library_folders(bytes);
        plain.extend_from_slice(bytes);
    }
    let contents = compress(plain.as_slice())?;
    if contents.len() <= BUNDLE_BYTES_MAX {
        return Ok(contents);
    }
    let mut sizes: Vec<_> =
        entries.values().filter_map(|it| Some((it.bytes.as_ref()?.len(), &it.source))).collect();
    sizes.sort();
    let largest = sizes
        .iter()
        .rev()
        .take(3)
        .map(|(size, it)| format!("{} ({} MB)", it.display(), size / 1_000_000));
    let problem = format!(
        "its bundle would be over 256 MB. The largest files are {}",
        largest.collect::<Vec<_>>().join(", ")
    );
    Err(Error::service(folder, problem))
}
