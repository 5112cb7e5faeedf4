/** A cooperative of real processes on loopback: an office, four chargers and their simulated OCPP stations. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { cp, mkdtemp, readFile, rename, rm, writeFile } from "node:fs/promises";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";

const SANDBOX_DIRECTORY = import.meta.dirname;
export const APP_DIRECTORY = resolve(SANDBOX_DIRECTORY, "../dist");
export const PROGRAM =
  process.env.COWBRIDGE ??
  resolve(SANDBOX_DIRECTORY, "../..", process.env.CARGO_TARGET_DIR ?? "target", "debug/cowbridge");
export const CHARGER_NAMES = ["Old Bridge", "Sawmill", "Mountain Inn", "Quarry"];
const ANY_PORT = "127.0.0.1:0";
const CLOCK_FILE = "clock-offset";
/** Enough for a request to reach its source, and for the transfer to become final at its destination. */
const COURIER_ROUND_COUNT = 5;

interface StationOptions {
  connectorCount: number;
  sampleIntervalS: number;
}

/** A rapid charger, so that a session shows progress within seconds. */
function formatStationConfig({ connectorCount, sampleIntervalS }: StationOptions): string {
  const connectors = Array.from(
    { length: connectorCount },
    (_, index) => `{ number = ${index + 1}, ocpp_id = ${index + 1}, maximum_power_w = 350000 }`,
  );
  return `
[ocpp]
listen = "${ANY_PORT}"
sample_interval_s = ${sampleIntervalS}
stop_latency_s = 0
stations = [{ id = "station", password = "${randomBytes(9).toString("hex")}", signs_meter_values = true, connectors = [${connectors.join(", ")}] }]
`;
}

const FIRST_PORT = 20_000;
const PORT_RANGE_COUNT = 64;
const PORT_RANGE_LENGTH = 199;
/** Parallel test workers take disjoint ranges, because a port is unbound until its office starts, and while that restarts. */
const PORT_RANGE_INDEX = Number(process.env["TEST_PARALLEL_INDEX"] ?? randomInt(PORT_RANGE_COUNT)) % PORT_RANGE_COUNT;
let portCount = randomInt(PORT_RANGE_LENGTH);

/** Returns a port below the ephemeral range, so that no other socket gets it before the office listens. */
async function findFreePort(): Promise<number> {
  const port = FIRST_PORT + PORT_RANGE_INDEX * PORT_RANGE_LENGTH + (portCount++ % PORT_RANGE_LENGTH);
  const server = createServer().listen(port, "127.0.0.1");
  try {
    await once(server, "listening");
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return findFreePort();
    throw error;
  }
  await once(server.close(), "close");
  return port;
}

/** Returns all that `child` has printed, once that matches `pattern`. */
export function waitForOutput(child: ChildProcess, pattern: RegExp): Promise<string> {
  return new Promise((resolveOutput, reject) => {
    let output = "";
    const appendOutput = (chunk: Buffer): void => {
      if (!pattern.test(output)) output += chunk.toString();
      if (pattern.test(output)) resolveOutput(output);
    };
    child.stdout?.on("data", appendOutput);
    child.stderr?.on("data", appendOutput);
    child.on("close", () => reject(new Error(`${child.spawnargs.join(" ")} has exited:\n${output}`)));
  });
}

async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill("SIGKILL")) await once(child, "exit");
}

/** Where the processes run, if not on this machine's loopback. */
export interface Topology {
  appUrl: string;
  /** Further lines of `app.toml`. */
  appConfig: string[];
  chargerAddress: string;
  /** Returns the network namespace of a process: "office", a charger's name, or that name and " stations". */
  getNamespace: (processName: string) => string;
}

export interface VoucherBatch {
  batch: string;
  sheetPath: string;
  vouchers: { code: string; url: string }[];
}

export class Cooperative {
  readonly chargerAddresses = new Map<string, string>();
  private readonly portReservations: Server[] = [];
  officeAddress = "";
  /** What `office serve` printed at its start. */
  officeOutput = "";
  /** How far the clock of every process is ahead of real time. */
  clockOffsetS = 0;
  private environment = process.env;
  private courierCount = 0;
  private appDirectory = APP_DIRECTORY;
  private readonly processes = new Map<string, ChildProcess>();
  private paymentCount = 0;

  private constructor(
    readonly directory: string,
    readonly appUrl: string,
    private readonly topology?: Topology,
  ) {}

  /** Each cooperative has a port of its own, so that a browser does not open it with the wallet of an earlier one. */
  static async create(topology?: Topology): Promise<Cooperative> {
    const appUrl = topology?.appUrl ?? `http://127.0.0.1:${await findFreePort()}`;
    return new Cooperative(await mkdtemp(join(tmpdir(), "cowbridge-")), appUrl, topology);
  }

  async start({ appDirectory = APP_DIRECTORY, connectorCount = 2, sampleIntervalS = 1 } = {}): Promise<void> {
    await this.runOffice("init", join(SANDBOX_DIRECTORY, "chargers.csv"));
    await this.runOffice("set-price", "--currency=CHF", "--price-minor-per-kwh=40", "--payout-minor-per-kwh=30");
    await this.runOffice("set-organization", "--name=Cowbridge Uplands Charging", "--address=1 Bridge Street");
    await this.runOffice("bank", "set-account", "CH9300762011623852957");
    for (const name of CHARGER_NAMES) await this.startCharger(name, { connectorCount, sampleIntervalS });
    this.appDirectory = appDirectory;
    await this.startOffice();
  }

  /** Lets `advanceClock` act on the processes that start from now on. Needs `faketime`. */
  async installFakeClock(): Promise<void> {
    this.environment = {
      ...process.env,
      // The `faketime` command fails if a killed process with its pid has left a semaphore. The library does not.
      LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
      FAKETIME_TIMESTAMP_FILE: join(this.directory, CLOCK_FILE),
      FAKETIME_NO_CACHE: "1",
      FAKETIME_DONT_FAKE_MONOTONIC: "1",
    };
    await this.advanceClock(0);
  }

  async advanceClock(durationS: number): Promise<void> {
    const path = this.environment.FAKETIME_TIMESTAMP_FILE;
    if (!path) throw new Error("advanceClock needs installFakeClock before start");
    this.clockOffsetS += durationS;
    await writeFile(`${path}.new`, `+${this.clockOffsetS}\n`);
    await rename(`${path}.new`, path);
  }

  /** Sends a new relay-only phone around `route` until all entries are final. No transfer arrives without a phone. */
  async sendCourier(route = [...this.chargerAddresses.values(), this.officeAddress]): Promise<void> {
    const phone = ["phone", "--directory", `tour-${++this.courierCount}`];
    await this.runCommand(...phone, "init", "office/roster");
    for (let round = 0; round < COURIER_ROUND_COUNT; round++) {
      for (const address of route) await this.runCommand(...phone, "plug-in", address);
    }
  }

  async stop(): Promise<void> {
    await Promise.all([...this.processes.values()].map(stopProcess));
    for (const reservation of this.portReservations) reservation.close();
    await rm(this.directory, { recursive: true, maxRetries: 3 });
  }

  async runCommand(...commandLine: string[]): Promise<string> {
    return (await promisify(execFile)(PROGRAM, commandLine, { cwd: this.directory, env: this.environment })).stdout;
  }

  async runOffice<T>(...commandLine: string[]): Promise<T> {
    return JSON.parse(await this.runCommand("office", "--json", ...commandLine)) as T;
  }

  private spawnProcess(name: string, ...commandLine: string[]): ChildProcess {
    const options = { cwd: this.directory, env: this.environment };
    const child = this.topology
      ? spawn("ip", ["netns", "exec", this.topology.getNamespace(name), PROGRAM, ...commandLine], options)
      : spawn(PROGRAM, commandLine, options);
    this.processes.set(name, child);
    return child;
  }

  private async startCharger(name: string, stations: StationOptions): Promise<void> {
    const address = this.topology?.chargerAddress ?? ANY_PORT;
    await this.runOffice("enroll-charger", name, "--output-directory", name, "--listen", address);
    const config = join(this.directory, name, "charger.toml");
    const unmeteredConfig = await readFile(config, "utf8");
    await writeFile(config, unmeteredConfig.replace('meter = "full"', "") + formatStationConfig(stations));
    const output = await waitForOutput(this.spawnProcess(name, "charger", "run", "--config", config), /for phones.*\n/);
    const findAddress = (peers: string): string => new RegExp(`for ${peers}.* address=(\\S+)`).exec(output)![1]!;
    this.spawnProcess(
      `${name} stations`,
      "charger",
      "simulate-stations",
      "--config",
      config,
      "--address",
      findAddress("stations"),
    );
    this.chargerAddresses.set(name, findAddress("phones"));
  }

  async startOffice(extraConfig: string[] = []): Promise<void> {
    const config = [
      `url = "${this.appUrl}"`,
      `listen = "${new URL(this.appUrl).host}"`,
      `app_directory = ${JSON.stringify(this.appDirectory)}`,
      `contact = "office@example.org"`,
      ...extraConfig,
      ...(this.topology?.appConfig ?? [
        "[charger_addresses]",
        ...[...this.chargerAddresses].map(([name, address]) => `"${name}" = "${address}"`),
      ]),
    ];
    await writeFile(join(this.directory, "office/app.toml"), config.join("\n"));
    const office = this.spawnProcess("office", "office", "serve", "--listen", ANY_PORT, "--console-listen", ANY_PORT);
    this.officeOutput = await waitForOutput(office, /^(?=.*Console: .*\n)(?=.*serving the app)/s);
    this.officeAddress = /^Phones: (.*)/m.exec(this.officeOutput)![1]!;
  }

  /** Adds a fifth language as a cooperative does, and returns the path of its file. */
  async addSampleLanguage(): Promise<string> {
    const path = join(this.directory, "office/languages/rm.ftl");
    await cp(join(SANDBOX_DIRECTORY, "rm.ftl"), path);
    return path;
  }

  async stopOffice(): Promise<void> {
    await stopProcess(this.processes.get("office")!);
  }

  async stopCharger(name: string): Promise<void> {
    await stopProcess(this.processes.get(name)!);
    const address = this.chargerAddresses.get(name);
    if (address === undefined) return;
    // A charger binds one port for TCP and UDP. Holding the first keeps the chargers of other tests off this address.
    const { hostname, port } = new URL(`tcp://${address}`);
    const reservation = createServer((socket) => socket.destroy()).listen(Number(port), hostname);
    this.portReservations.push(reservation);
    await once(reservation, "listening");
  }

  async readChargerStatus(name: string): Promise<unknown> {
    return JSON.parse(await this.runCommand("charger", "status", "--json", "--config", `${name}/charger.toml`));
  }

  private async importTable(kind: string, rows: string[]): Promise<void> {
    await writeFile(join(this.directory, `${kind}.csv`), `${rows.join("\n")}\n`);
    await this.runOffice(`import-${kind}`, `${kind}.csv`);
  }

  addMember(memberId: string, name: string): Promise<void> {
    return this.importTable("members", ["member_id,name", `${memberId},${name}`]);
  }

  /** Books a bank transfer of `amount` francs. */
  addPayment(memberId: string, amount: string): Promise<void> {
    const row = `transfer-${++this.paymentCount},${memberId},${amount}`;
    return this.importTable("payments", ["reference,member_id,amount", row]);
  }

  /** Issues vouchers of CHF 20.00, and writes their sheet to `sheetPath`. */
  async issueVouchers(charger: string, count: number): Promise<VoucherBatch> {
    const options = ["--seller=Village Shop", `--count=${count}`, "--value=20.00", "--commission-percent=5"];
    const { batch } = await this.runOffice<{ batch: string }>("vouchers", "issue", charger, ...options);
    const [sheetPath, csvPath] = [join(this.directory, `${batch}.html`), join(this.directory, `${batch}.csv`)];
    for (const path of [sheetPath, csvPath]) await this.runOffice("vouchers", "print", batch, "--output", path);
    const rows = (await readFile(csvPath, "utf8"))
      .trim()
      .split(/\r?\n/)
      .slice(1)
      .map((line) => line.split(","));
    return { batch, sheetPath, vouchers: rows.map((cells) => ({ code: cells.at(-2)!, url: cells.at(-1)! })) };
  }

  /** Returns the link that opens the app with the member's code. */
  async inviteMember(memberId: string, ...options: string[]): Promise<string> {
    return (await this.runOffice<{ url: string }>("invite", memberId, ...options)).url;
  }
}
