//! `cowbridge charger install`.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use cowbridge_charger_service::installation::{
    ACCESS_POINT_ADDRESS, AccessPoint, Installer, Site, Station, StationNetwork, System,
};
use cowbridge_charger_service::{ChargerConfig, Meter};
use cowbridge_runtime::installation::{
    INSTALLATION_EXTENSION, InstallationFile, InstallationRequest, REQUEST_EXTENSION, list_files,
};

use super::labels::{LabelLanguages, write_labels};

/// Tells a script that the machine is no charger yet. 1 is an error, and 2 a wrong argument.
const AWAITING_OFFICE_EXIT_CODE: u8 = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write the request and the labels, and to look for the office's answer: usually a USB stick
    directory: PathBuf,
    /// A station and each connector's power in kW, such as north=22+22. Repeat it for each station
    #[arg(long = "station", value_name = "ID=KW", requires = "station_listen")]
    stations: Vec<Station>,
    /// The address and port that face the stations
    #[arg(long, value_name = "ADDRESS", requires = "stations")]
    station_listen: Option<SocketAddr>,
    /// Bill every session its whole payment, for a site whose stations have no OCPP
    #[arg(long, conflicts_with_all = ["stations", "station_listen"])]
    no_meter: bool,
    /// The country whose radio rules the access point follows, such as CH
    #[arg(long, value_name = "CODE", value_parser = parse_country_code)]
    country: Option<String>,
    /// The access point's adapter
    #[arg(long, value_name = "NAME", default_value = "wlan0", value_parser = parse_interface)]
    wifi_interface: String,
    /// The access point's channel at 2.4 GHz
    #[arg(long, value_name = "NUMBER", default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..=13))]
    wifi_channel: u8,
    /// Set up no access point, and listen for phones on this address
    #[arg(long, value_name = "ADDRESS", conflicts_with_all = ["country", "wifi_interface", "wifi_channel"])]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    languages: LabelLanguages,
    /// Install below this directory, and start nothing. For tests
    #[arg(long, value_name = "DIR", default_value = "/")]
    root: PathBuf,
}

fn parse_country_code(text: &str) -> anyhow::Result<String> {
    ensure!(text.len() == 2 && text.chars().all(|it| it.is_ascii_alphabetic()), "expected two letters, such as CH");
    Ok(text.to_uppercase())
}

fn parse_interface(text: &str) -> anyhow::Result<String> {
    let is_valid =
        (1..=15).contains(&text.len()) && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
    ensure!(is_valid, "expected a name from `ip link`, such as wlan0");
    Ok(text.into())
}

impl Arguments {
    fn build_site(&self) -> anyhow::Result<Site> {
        let listen = self.listen.or(self.country.as_ref().map(|_| ACCESS_POINT_ADDRESS));
        let stations = match self.station_listen {
            Some(listen) => Some(StationNetwork::new(listen, self.stations.clone()).context("--station")?),
            None if self.no_meter => None,
            None => bail!("nothing closes sessions; pass --station and --station-listen, or --no-meter"),
        };
        Ok(Site { listen: listen.context("pass --country for the access point, or else --listen")?, stations })
    }

    fn build_access_point(&self) -> Option<AccessPoint> {
        let (interface, channel) = (self.wifi_interface.clone(), self.wifi_channel);
        Some(AccessPoint { interface, country_code: self.country.clone()?, channel })
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (directory, access_point) = (&arguments.directory, arguments.build_access_point());
    ensure!(directory.is_dir(), "{} is no directory; pass the one that the stick is mounted on", directory.display());
    let translators = arguments.languages.build_translators()?;
    let system = System::new(&arguments.root)?;
    let installer = system.create_installer();
    access_point.iter().try_for_each(|access_point| system.check_access_point(access_point))?;
    if !installer.is_installed()? && !install_answer(&installer, &arguments)? {
        return Ok(AWAITING_OFFICE_EXIT_CODE.into());
    }
    let config = ChargerConfig::read(&installer.get_config_path())?;
    let name = config.read_name()?;
    ensure!(
        arguments.build_site().is_ok_and(|site| site.matches_config(&config)),
        "this machine is already charger {name:?}, with other stations or addresses; edit {} to change them",
        config.path.display()
    );
    system.set_permissions()?;
    access_point.iter().try_for_each(|access_point| system.write_access_point(access_point))?;
    println!("This machine is charger {name}.");
    print_station_settings(&config);
    if system.has_package() {
        system.enable_services(access_point.is_some())?;
        println!("Its service is {}.", if system.is_running() { "running" } else { "enabled" });
    } else {
        println!("Without the Debian package, start it with: cowbridge charger run --config {}", config.path.display());
    }
    match installer.find_app_url() {
        Some(app_url) => {
            let stem = name.replace(|character: char| !character.is_alphanumeric(), "-");
            let path = directory.join(format!("labels-{stem}.html"));
            write_labels(&config, &name, &app_url, &path, &translators)
                .context("the charger is installed, but has no labels")?;
            report_public_file("Print its labels", &path);
        }
        None => println!("The office serves no app yet. Once it does, write the labels with `charger labels`."),
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns false, after writing the request, if the directory has no answer for this machine.
fn install_answer(installer: &Installer, arguments: &Arguments) -> anyhow::Result<bool> {
    let (directory, request) = (&arguments.directory, installer.prepare_request()?);
    let paths = list_files(directory, INSTALLATION_EXTENSION)?;
    let answer = InstallationFile::find_answer(&paths, &request);
    let Ok(Some((path, file))) = answer else {
        report_request(&request, directory, !paths.is_empty())?;
        return Ok(answer.map(|_| false)?);
    };
    installer.install_charger(&file, &arguments.build_site()?)?;
    // Both files are useless now, so a read-only stick may keep them.
    _ = [path, directory.join(request.format_file_name(REQUEST_EXTENSION))].map(fs::remove_file);
    Ok(true)
}

fn report_request(request: &InstallationRequest, directory: &Path, has_other_answers: bool) -> anyhow::Result<()> {
    if has_other_answers {
        println!("No installation file in {} is for this machine's request.", directory.display());
    }
    println!("This machine is not installed yet. Its request code is\n\n    {request}\n");
    println!("Check code: {}", request.format_check_code());
    println!("Tell the treasurer the request code yourself or, if you send the file, the check code.");
    println!("The office answers with `office enroll-charger`, or `office replace-charger`.");
    println!("Put that answer into {}, and run this command again.", directory.display());
    report_public_file("The code as a file", &request.write_into(directory)?);
    Ok(())
}

fn report_public_file(label: &str, path: &Path) {
    // A FAT file system has no permissions, and refuses this.
    _ = fs::set_permissions(path, fs::Permissions::from_mode(0o644));
    println!("{label}: {}", path.display());
}

fn print_station_settings(config: &ChargerConfig) {
    let Meter::Ocpp(ocpp) = &config.meter else { return };
    for station in &ocpp.stations {
        let (id, password) = (&station.id, station.password.expose_text());
        let segment = String::from_iter(form_urlencoded::byte_serialize(id.as_bytes())).replace('+', "%20");
        println!("Enter into station {id}: URL ws://{}/{segment}, user {id}, password {password}", ocpp.listen);
    }
}
