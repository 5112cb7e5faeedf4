//! Hands each command that opens a charger's stores to the build that the charger has installed.
//!
//! It runs before the arguments are parsed, because that build may have commands and options that this one lacks.

use std::env;
use std::ffi::OsString;
use std::path::PathBuf;

use cowbridge_charger_service::launch_installed_build;

pub const DEFAULT_CONFIG: &str = "charger.toml";

/// Returns if this build has to run the command.
pub fn launch_newer_build() {
    let arguments = Vec::from_iter(env::args_os().skip(1));
    if let Some(path) = find_charger_config(&arguments) {
        launch_installed_build(&path, arguments[0] == "charger" && arguments.contains(&"run".into()));
    }
}

fn find_charger_config(arguments: &[OsString]) -> Option<PathBuf> {
    let (command, options) = arguments.split_first()?;
    let path = options.iter().enumerate().find_map(|(index, option)| match option.to_str()? {
        "--config" | "-c" => options.get(index + 1).map(PathBuf::from),
        option => ["--config=", "-c=", "-c"].iter().find_map(|prefix| option.strip_prefix(prefix)).map(PathBuf::from),
    });
    let opens_stores = match command.to_str()? {
        "charger" => !matches!(options.first()?.to_str()?, "check-board" | "install"),
        "proof" => options.first()? == "export" || path.is_some(),
        _ => false,
    };
    opens_stores.then(|| path.unwrap_or(DEFAULT_CONFIG.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_configuration_in_every_spelling_and_after_unknown_arguments() {
        let find_config = |line: &str| find_charger_config(&Vec::from_iter(line.split(' ').map(OsString::from)));
        for line in
            ["charger -c x run", "charger later --new --config x", "charger run --config=x", "proof export a -cx"]
        {
            assert_eq!(find_config(line), Some("x".into()), "{line}");
        }
        assert_eq!(find_config("charger status"), Some(DEFAULT_CONFIG.into()));
        assert_eq!(["office fleet", "charger install stick", "proof verify file"].map(find_config), [None, None, None]);
    }
}
