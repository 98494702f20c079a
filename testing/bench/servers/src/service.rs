//! How each server is started, and what the benchmark must know of it.

pub const KEYS: usize = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Service {
    Nginx,
    Redis,
    Haproxy,
    Postgresql,
    PhpFpm,
}

pub struct Profile {
    pub name: &'static str,
    /// The program's path in each variant's folder.
    pub program: &'static str,
    pub arguments: &'static [&'static str],
    /// The folder with its files, and what stands for the port in those that end with `.conf`.
    pub settings: (&'static str, &'static str),
    pub refuses_root: bool,
    pub has_hook: bool,
    /// A server that has a process for each client gets only a few.
    pub clients: u64,
    /// How many keys the server is given before it is measured.
    pub keys: usize,
    /// Functions that allocate for most of the requests, or whose blocks most of them use.
    pub hot_functions: &'static [&'static str],
}

const NGINX: Profile = Profile {
    name: "nginx",
    program: "nginx",
    arguments: &["-p", ".", "-c", "nginx.conf", "-e", "/dev/null"],
    settings: ("protected", "8080"),
    refuses_root: false,
    has_hook: false,
    clients: 64,
    keys: 0,
    hot_functions: &[
        "ngx_http_alloc_request",
        "ngx_http_process_request_headers",
        "ngx_http_map_uri_to_path",
        "ngx_http_static_handler",
        "ngx_http_log_handler",
        "ngx_create_temp_buf",
        "ngx_alloc_chain_link",
    ],
};

const REDIS: Profile = Profile {
    name: "redis",
    program: "redis-server",
    arguments: &["redis.conf"],
    settings: ("protected", "6379"),
    has_hook: true,
    keys: KEYS,
    hot_functions: &[
        "processMultibulkBuffer",
        "createEmbeddedStringObject",
        "createObject",
        "_sdsnewlen",
        "listAddNodeHead",
        "dictAddRaw",
        "createClient",
    ],
    ..NGINX
};

const HAPROXY: Profile = Profile {
    name: "haproxy",
    program: "haproxy",
    arguments: &["-db", "-q", "-f", "haproxy.conf"],
    settings: ("settings", "PORT"),
    has_hook: true,
    hot_functions: &[],
    ..NGINX
};

const POSTGRESQL: Profile = Profile {
    name: "postgresql",
    program: "bin/postgres",
    arguments: &["-D", "data", "-c", "config_file=postgresql.conf"],
    refuses_root: true,
    has_hook: false,
    clients: 4,
    ..HAPROXY
};

const PHP_FPM: Profile = Profile {
    name: "php-fpm",
    program: "php-fpm",
    arguments: &["--nodaemonize", "--allow-to-run-as-root", "-n", "--fpm-config", "fpm.conf"],
    refuses_root: false,
    ..POSTGRESQL
};

impl Service {
    pub fn profile(self) -> &'static Profile {
        match self {
            Self::Nginx => &NGINX,
            Self::Redis => &REDIS,
            Self::Haproxy => &HAPROXY,
            Self::Postgresql => &POSTGRESQL,
            Self::PhpFpm => &PHP_FPM,
        }
    }
}
