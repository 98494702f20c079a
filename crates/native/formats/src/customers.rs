//! Says which files are customers' input, such as their scripts. Only those may be in a transcript.

use std::str::FromStr;

/// Gives a server's recorder its patterns, each followed by a colon.
pub const CUSTOMER_FILES_VARIABLE: &str = "CORDON_CUSTOMER_FILES";

/// The files with one ending, at any depth under one folder. It is written as `/srv/www/*.php`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CustomerFiles {
    folder: String,
    ending: String,
}

impl CustomerFiles {
    pub fn folder(&self) -> &str {
        &self.folder
    }

    /// A hidden file is left out, since servers take their settings from such files as `.htaccess`.
    pub fn hold(&self, path: &str) -> bool {
        let inner = path.strip_prefix(&self.folder).filter(|it| it.starts_with('/'));
        inner.is_some_and(|it| is_plain(it) && !it.contains("/.") && it.ends_with(&self.ending))
    }
}

fn is_plain(path: &str) -> bool {
    let is_name = |it: &str| !["", ".", ".."].contains(&it) && !it.contains(['\0', '\n']);
    path.strip_prefix('/').is_some_and(|it| it.split('/').all(is_name))
}

impl FromStr for CustomerFiles {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_ending =
            |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric());
        match text.split_once("/*.") {
            Some((folder, ending))
                if is_plain(folder) && !folder.contains(['*', ':']) && is_ending(ending) =>
            {
                Ok(Self { folder: folder.into(), ending: format!(".{ending}") })
            }
            _ => Err(format!("{text:?} must be a folder and an ending, like /srv/www/*.php")),
        }
    }
}

impl TryFrom<String> for CustomerFiles {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<CustomerFiles> for String {
    fn from(files: CustomerFiles) -> Self {
        format!("{}/*{}", files.folder, files.ending)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_visible_files_with_the_ending_are_customers() {
        let files: CustomerFiles = "/srv/www/*.php".parse().unwrap();
        assert!(files.hold("/srv/www/a.php") && files.hold("/srv/www/ada/lib/b.php"));
        for path in [
            "/srv/www2/a.php",
            "/srv/www/../a.php",
            "/srv/www//a.php",
            "/srv/www/.php",
            "/srv/www/.git/a.php",
            "/srv/www/a.php/php.ini",
            "/srv/www/a.so\0.php",
            "a.php",
        ] {
            assert!(!files.hold(path), "{path}");
        }
        for text in ["/*.php", "/srv/*", "/srv/*.", "srv/*.php", "/srv/../*.php", "/a/*/*.php"] {
            assert!(text.parse::<CustomerFiles>().is_err(), "{text}");
        }
    }
}
