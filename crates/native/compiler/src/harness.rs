//! Compiles and links the sources of a libFuzzer harness. Objects are cached, so that only what has
//! changed is compiled again, in whichever folder it is.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Error, Language, cache, command, parts};

const OBJECT: &str = "harness.o";
const MESSAGE_CHARACTERS_MAX: usize = 4000;
/// The C library calls `runtime/harness/main.c` in place of any `main` that the sources have.
const LINK: [&str; 3] = ["-s", "-Wl,--wrap=main,-z,now,--as-needed", "-lm"];
/// Libraries that see AddressSanitizer mark the bounds within their pools, and leave out harmless over-reads.
const SANITIZED: [&str; 4] = [
    "-D__SANITIZE_ADDRESS__",
    "-D__has_feature(x)=(__has_extension(x) || __cordon_has_##x)",
    "-D__cordon_has_address_sanitizer",
    "-Wno-builtin-macro-redefined",
];

/// One compiled source file.
pub struct Unit {
    language: Language,
    object: PathBuf,
    /// The files that it was compiled from, apart from those that are installed.
    pub inputs: Vec<PathBuf>,
}

impl Unit {
    pub fn compile(
        language: Language,
        folder: &Path,
        flags: &[&str],
        source: &str,
    ) -> Result<Self, Error> {
        let dialect = if language == Language::C { "-xc" } else { "-xc++" };
        let own = parts::harness()?;
        let clang = |action: &[&OsStr]| {
            let last = [dialect, "--", source].map(OsStr::new);
            let flags = flags.iter().chain(&SANITIZED).chain(&["-isystem"]).map(OsStr::new);
            let flags: Vec<_> = flags.chain([own.as_os_str()]).collect();
            let mut clang = command(language, folder, &[&flags, action, &last].concat())?;
            clang.env("CORDON_HARNESS", "1");
            Ok::<_, Error>(clang)
        };
        let mut listing = clang(&["-M".as_ref()])?;
        let mut inputs = prerequisites(&run(&mut listing, language, source)?);

        let mut hasher = blake3::Hasher::new();
        let mut add = |bytes: &[u8]| _ = hasher.update(&bytes.len().to_le_bytes()).update(bytes);
        let settings = listing.get_args().chain(listing.get_envs().filter_map(|(_, value)| value));
        settings.for_each(|word| add(word.as_encoded_bytes()));
        for input in &inputs {
            add(input.as_os_str().as_encoded_bytes());
            add(&fs::read(folder.join(input)).map_err(Error::file(input))?);
        }
        let object = cache::get_or_build_briefly(OBJECT, hasher.finalize(), |scratch| {
            let object = scratch.join(OBJECT);
            run(&mut clang(&["-c".as_ref(), "-o".as_ref(), object.as_ref()])?, language, source)
                .map(drop)
        })?;
        let installed = ["/usr".into(), parts::headers()?, own];
        inputs.retain(|path| !installed.iter().any(|folder| path.starts_with(folder)));
        Ok(Self { language, object, inputs })
    }
}

/// Links a program that runs only in the sandbox. `output` must be in a folder of its own.
pub fn link_harness(units: &[Unit], output: &Path) -> Result<(), Error> {
    let main = Unit::compile(Language::C, &parts::harness()?, &["-O0", "-fPIE"], "main.c")?;
    let has_cpp = units.iter().any(|unit| unit.language == Language::Cxx);
    let language = if has_cpp { Language::Cxx } else { Language::C };
    let objects = units.iter().chain([&main]).map(|unit| unit.object.as_os_str());
    let words = objects.chain(LINK.map(OsStr::new)).chain(["-o".as_ref(), output.as_os_str()]);
    let mut clang = command(language, output.parent().unwrap_or(output), &Vec::from_iter(words))?;
    run(&mut clang, language, "").map(drop).map_err(|error| match error {
        Error::Source { messages, .. } => Error::Link(messages),
        other => other,
    })
}

/// Reads a rule for make: a target, and then the files, with their spaces escaped.
fn prerequisites(rule: &str) -> Vec<PathBuf> {
    let rule =
        rule.replace("\\\n", " ").replace("\\ ", "\0").replace("\\#", "#").replace("$$", "$");
    rule.split_whitespace().skip(1).map(|path| path.replace('\0', " ").into()).collect()
}

fn run(clang: &mut Command, language: Language, source: &str) -> Result<String, Error> {
    let output = clang.output().map_err(Error::run(language.clang()))?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let messages = String::from_utf8_lossy(&output.stderr);
    let messages = messages.chars().take(MESSAGE_CHARACTERS_MAX).collect();
    Err(Error::Source { file: source.into(), messages })
}
