//! Packs a program, its libraries and its files, with the sites that their checks can name.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use cordon_native::identity::{Identity, hash_libraries};
use cordon_native::{Sites, SitesError};

use super::binaries::Binaries;
use super::config::Config;
use super::programs::Declared;
use super::tree::{Packed, Tree, absolute, is_same_file};
use super::{elf, harness, keys};
use crate::bundle::{
    AS_ROOT, Additions, BUNDLE_BYTES_MAX, Bundle, Contents, Entry, LIBRARIES, LOADER, Launch,
    Manifest, REPLAY_LIBRARY, SYSTEM_FOLDERS, Transport, WORKER,
};
use crate::comparing::{CHECKED_LIBRARIES, CHECKED_LIBRARY};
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

/// Also returns any warning of an allocator that is not listed.
pub fn pack_server(folder: &Path, config: &Config) -> Result<(Bundle, Option<String>), Error> {
    pack(Tree::gather(folder, config)?, folder, config, &Declared::all(folder, config)?)
}

/// Also returns the files that the bundle was made from.
pub fn pack_harness(folder: &Path, config: &Config) -> Result<(Bundle, Vec<PathBuf>), Error> {
    let (tree, scratch) = (Tree::gather(folder, config)?, tempfile::tempdir()?);
    let program = scratch.path().join("harness");
    let mut inputs = harness::compile(folder, config, &program)?;
    inputs.extend(config.files.values().chain(&config.compile_commands).map(PathBuf::from));
    inputs.insert("service.toml".into());
    let (mut bundle, _) =
        pack(tree, folder, config, &[Declared::harness(HARNESS.into(), program)])?;
    bundle.manifest.launch.command = vec![config.name.clone()];
    bundle.manifest.harness = Some(harness::settings(config)?);
    Ok((bundle, Vec::from_iter(inputs)))
}

/// The bundle tolerates nothing yet, and takes its server's first listener to be a plain stream.
fn pack(
    mut tree: Tree,
    folder: &Path,
    config: &Config,
    declared: &[Declared],
) -> Result<(Bundle, Option<String>), Error> {
    let (mut binaries, mut identities, mut programs) =
        (Binaries::default(), Vec::new(), Vec::new());
    let mut needs = Vec::new();
    for it @ Declared { path, source, .. } in declared {
        let bytes = tree.read(source)?;
        let (loader, own_sites) = inspect(source, &bytes)?;
        binaries.add(source, &bytes, own_sites);
        let libraries = (!config.is_harness()).then(|| hash_libraries(&loader, source, folder));
        let program = blake3::hash(&bytes).into();
        identities.push(Identity { program, libraries: libraries.and_then(Result::ok) });
        needs.push((loader, source, elf::imports(&bytes, "iconv_open")));
        tree.add(path, Packed { source: source.clone(), bytes: Some(bytes) })?;
        programs.push(it.read(&mut tree, folder)?);
    }
    let (place, identity) = (tree.place(config), Identity::of_programs(&identities));
    for (loader, source, converts_text) in needs {
        add_libraries(&mut tree, folder, &loader, source, converts_text)?;
    }
    // A harness has only the files that its owner has listed, one by one, for every host to read.
    if !config.is_harness() {
        tree.refuse_secret_keys()?;
    }
    for (library, bytes) in tree.files().filter(|(_, bytes)| elf::is_library(bytes)) {
        if let Some(sites) = read_sites(library, bytes)? {
            binaries.add(library, bytes, sites);
        }
    }
    check_allocators(folder, config, &binaries.sites)?;
    let warning = unlisted_allocators(config, &binaries.sites);

    let made_up = |bytes| Packed { source: PathBuf::new(), bytes };
    let mut entries = BTreeMap::from(SYSTEM_FOLDERS.map(|path| (path.to_string(), made_up(None))));
    entries.extend(SYSTEM_FILES.map(|(path, text)| (path.into(), made_up(Some(text.into())))));
    if !config.is_harness() {
        entries.extend(KERNEL_FILES.map(|(path, text)| (path.into(), made_up(Some(text.into())))));
    }
    if let Some(hash) = identity.libraries {
        entries.insert(format!("{CHECKED_LIBRARIES}{}", blake3::Hash::from(hash)), made_up(None));
    }
    for hash in binaries.all.iter().filter_map(|it| it.library).filter(|_| !config.is_harness()) {
        entries.insert(format!("{CHECKED_LIBRARY}{}", blake3::Hash::from(hash)), made_up(None));
    }
    for (nth, (program, Declared { path, worker, .. })) in
        programs.iter_mut().zip(declared).enumerate()
    {
        program.path = absolute(&place, path.strip_prefix(folder).unwrap_or(path))?;
        let Some(worker) = worker else { continue };
        let list = worker
            .list(&program.back_ends)
            .map_err(|it| Error::service(&folder.join("service.toml"), it))?;
        if keys::holds_private_key(&list) {
            return Err(Error::service(folder, "the worker's `environment` has a private key"));
        }
        entries.insert(program.own_path(nth, WORKER), made_up(Some(list)));
        entries.extend(worker.root.then(|| (program.own_path(nth, AS_ROOT), made_up(None))));
    }
    // A transcript has whichever of those files its fault needs, so no other is missed.
    entries.extend(config.customer_files.iter().map(|it| (it.folder().into(), made_up(None))));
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
        program: programs[0].path.clone(),
        folder: absolute(&place, Path::new(""))?,
        entries: entries.into_iter().map(entry).collect(),
        contents: blake3::hash(&contents).into(),
    };
    let customer_files = config.customer_files.clone();
    if matches!(&programs[..], [it] if it.logins.is_empty() && it.back_ends.is_empty())
        && customer_files.is_empty()
    {
        programs.clear();
    }
    let manifest = Manifest {
        name: config.name.clone(),
        max_request_bytes: config.max_request_bytes,
        program: identity.program,
        transport: Transport::Stream,
        early_snapshot: None,
        launch,
        tolerated: Vec::new(),
        harness: None,
        additions: Additions { programs, customer_files },
        chosen: 0,
    };
    let bundle = Bundle {
        manifest,
        sites: SiteTable::new(&binaries.sites, |it| {
            binaries.owner(it).filter(|_| !config.is_harness())
        }),
        benign: Default::default(),
        contents: Contents::InMemory(contents.into()),
    };
    Ok((bundle, warning))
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

/// A warning for the owner of a server who has listed no allocator. A listed one has helpers that look the same.
fn unlisted_allocators(config: &Config, sites: &Sites) -> Option<String> {
    let suspects = Vec::from_iter(sites.suspected_allocators().take(5)).join(", ");
    (config.allocators.is_empty() && !suspects.is_empty()).then(|| {
        format!(
            "the server seems to have its own allocator ({suspects}), and faults between its blocks go unseen. \
             To check them, list the functions through which the server calls it in `allocators`"
        )
    })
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
    let mut files = Vec::new();
    for bytes in entries.values_mut().filter_map(|it| it.bytes.as_mut()) {
        elf::forget_library_folders(bytes);
        files.push(&bytes[..]);
    }
    let contents = crate::pieces::pack(&files)?;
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
