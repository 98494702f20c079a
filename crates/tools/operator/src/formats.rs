//! `cordon formats`: every format that this program stores or speaks.

use cordon_link::EncryptedKeys;

use crate::audit::export::Export;
use crate::client::history::CachedLog;
use crate::commands::submit::PendingCommand;
use crate::file::Format;
use crate::join::moves::Moves;
use crate::join::token::TOKEN_FORMAT;

/// A line for each format, such as `cordon wire 3`.
pub fn list_formats() -> Vec<u8> {
    let own = [
        Moves::FORMAT,
        TOKEN_FORMAT,
        PendingCommand::FORMAT,
        CachedLog::FORMAT,
        EncryptedKeys::FORMAT,
        Export::FORMAT,
    ];
    let formats = cordon_agent::formats::ALL.into_iter().chain(own);
    formats.flat_map(|it| it.heading()).chain(cordon_sandbox::HEADINGS.concat()).collect()
}
