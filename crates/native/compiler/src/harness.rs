//! Compiles the sources of a libFuzzer harness. Objects are cached, so that only what has
//! changed is compiled again, in whichever folder it is.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Error, Language, cache, command, parts};

const OBJECT: &str = "harness.o";
const MESSAGE_CHARACTERS_MAX: usize = 4000;
/// Libraries that see AddressSanitizer mark the bounds within their pools, and leave out harmless over-reads.
const SANITIZED: [&str; 4] = [
    "-D__SANITIZE_ADDRESS__",
    "-D__has_feature(x)=(__has_extension(x) || __cordon_has_##x)",
    "-D__cordon_has_address_sanitizer",
    "-Wno-builtin-macro-redefined",
];

/// One compiled source file.
pub struct Unit {
    pub(crate) language: Language,
    pub(crate) object: PathBuf,
    folder: PathBuf,
    flags: Vec<String>,
    source: String,
    /// The files that it was compiled from, apart from Cordon's own.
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
        let installed = [parts::headers()?, own];
        inputs.retain(|path| !installed.iter().any(|folder| path.starts_with(folder)));
        let flags = flags.iter().map(|&flag| flag.into()).collect();
        Ok(Self { language, object, inputs, folder: folder.into(), flags, source: source.into() })
    }

    /// Compiles this C file again without checks, and with a section for each function and variable.
    pub(crate) fn compile_plainly(&self, object: &Path) -> Result<(), Error> {
        let object = std::path::absolute(object).map_err(Error::file(object))?;
        let mut clang = Command::new(self.language.clang());
        clang.current_dir(&self.folder).args(&self.flags).args(SANITIZED);
        clang.arg("-isystem").arg(parts::harness()?).arg("-isystem").arg(parts::headers()?);
        clang.args(["-O0", "-ffunction-sections", "-fdata-sections", "-c", "-o"]).arg(object);
        run(clang.args(["-xc", "--", &self.source]), self.language, &self.source).map(drop)
    }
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
