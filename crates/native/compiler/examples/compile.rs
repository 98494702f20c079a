//! `compile cc ARGUMENTS` and `compile c++ ARGUMENTS` do what `cordon` does, without the rest of the program.

use std::process::ExitCode;

use cordon_compiler::Language;

fn main() -> ExitCode {
    let mut arguments = std::env::args_os().skip(1);
    let is_cxx = arguments.next().is_some_and(|name| name == "c++");
    let language = if is_cxx { Language::Cxx } else { Language::C };
    eprintln!("error: {}", cordon_compiler::exec(language, &arguments.collect::<Vec<_>>()));
    ExitCode::FAILURE
}
