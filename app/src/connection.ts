/** The WebRTC connection to a charger. `crates/charger/webrtc` is the charger's end. */

import { lacksLocalNetworkPermission } from "./browser-features";
import { AppError } from "./errors";
import { Link, MESSAGE_BYTES } from "./link";

/** Of the published certificate in `crates/charger/webrtc`. The wallet authenticates the charger inside the channel. */
const DTLS_FINGERPRINT =
  "A2:26:F1:FF:7E:EF:2E:EA:FE:B6:4E:21:94:24:98:D2:15:35:4D:69:F6:E1:A1:AF:66:86:AF:20:05:79:F3:11";
/** Long enough to choose an amount, and shorter than the charger's own idle timeout. */
const IDLE_TIMEOUT_MS = 60_000;
/** The ICE priority of the first address. That of each further one is 1 lower. */
const MAX_PRIORITY = 2_130_706_431;
/** Each takes two stream IDs, and a browser may have only 256. */
const MAX_CHANNEL_COUNT = 100;
/** Per connection, so that its old ICE candidates do not pile up. */
const MAX_PROBE_COUNT = 50;
export const CONNECT_TIMEOUT_MS = 6_000;
/** ICE checks one pair of addresses per 50 ms, and a phone may have two networks. */
const TIMEOUT_PER_ADDRESS_MS = 100;

/** The answer that a charger would give if there were a signalling channel. */
function buildAnswer(addresses: string[]): string {
  const [host, port] = addresses[0]!.split(":");
  const formatCandidate = (address: string, index: number): string =>
    `a=candidate:${index + 1} 1 udp ${MAX_PRIORITY - index} ${address.replace(":", " ")} typ host`;
  return [
    "v=0",
    `o=- 0 0 IN IP4 ${host}`,
    "s=-",
    "t=0 0",
    "a=ice-lite",
    "a=group:BUNDLE 0",
    `m=application ${port} UDP/DTLS/SCTP webrtc-datachannel`,
    `c=IN IP4 ${host}`,
    "a=mid:0",
    "a=ice-ufrag:cowbridge",
    "a=ice-pwd:cowbridgecowbridgecowbridge",
    `a=fingerprint:sha-256 ${DTLS_FINGERPRINT}`,
    "a=setup:passive",
    "a=sctp-port:5000",
    `a=max-message-size:${MESSAGE_BYTES}`,
    ...addresses.map(formatCandidate),
    "",
  ].join("\r\n");
}

function createConnection(): RTCPeerConnection {
  if (!window.RTCPeerConnection) throw new AppError("UnsupportedBrowser");
  return new RTCPeerConnection();
}

async function negotiateConnection(connection: RTCPeerConnection, addresses: string[]): Promise<void> {
  await connection.setLocalDescription();
  await connection.setRemoteDescription({ type: "answer", sdp: buildAnswer(addresses) });
}

/** Returns why no charger has answered on `connection`, which may be closed right after this call. */
async function diagnoseFailure(connection: RTCPeerConnection | undefined): Promise<AppError> {
  // The phone has a network, yet ICE has sent nothing. Not every browser applies the permission to WebRTC.
  const isWithheld =
    connection?.iceConnectionState === "new" && connection.localDescription?.sdp.includes("a=candidate");
  return new AppError(
    isWithheld && (await lacksLocalNetworkPermission()) ? "LocalNetworkBlocked" : "ChargerUnreachable",
  );
}

async function findAnsweredAddress(connection: RTCPeerConnection, addresses: string[]): Promise<string | undefined> {
  const report = await connection.getStats();
  const priorities = ([...report.values()] as RTCIceCandidatePairStats[])
    .filter(({ type, state }) => type === "candidate-pair" && state === "succeeded")
    .map(({ remoteCandidateId }) => (report.get(remoteCandidateId) as { priority: number }).priority);
  return addresses.find((_, index) => priorities.includes(MAX_PRIORITY - index));
}

function createSearchConnection(): RTCPeerConnection {
  const connection = createConnection();
  connection.createDataChannel("search", { negotiated: true, id: 0 });
  return connection;
}

async function waitForAnswer(
  connection: RTCPeerConnection,
  addresses: string[],
  signal?: AbortSignal,
): Promise<string | undefined> {
  const deadlineMs = performance.now() + CONNECT_TIMEOUT_MS + addresses.length * TIMEOUT_PER_ADDRESS_MS;
  await negotiateConnection(connection, addresses);
  let address;
  do {
    await new Promise((resolve) => setTimeout(resolve, TIMEOUT_PER_ADDRESS_MS));
    address = await findAnsweredAddress(connection, addresses);
    signal?.throwIfAborted();
  } while (!address && performance.now() < deadlineMs);
  return address;
}

/** By address, the connections on which no probe has been answered. */
const probes = new Map<string, { connection: RTCPeerConnection; probeCount: number }>();

/**
 * Returns whether a charger answers at `address`. Repeated probes restart ICE on one connection, because closed ones
 * also count towards the browser's limit.
 */
export async function probeAddress(address: string): Promise<boolean> {
  const { connection, probeCount } = probes.get(address) ?? { connection: createSearchConnection(), probeCount: 0 };
  probes.delete(address);
  let isKept = false;
  try {
    connection.restartIce();
    if (await waitForAnswer(connection, [address])) return true;
    isKept = probeCount < MAX_PROBE_COUNT && !probes.has(address);
    return false;
  } finally {
    if (isKept) probes.set(address, { connection, probeCount: probeCount + 1 });
    else connection.close();
  }
}

/**
 * Returns the first of `addresses` at which a charger answers. The search has a connection of its own, because ICE
 * takes all addresses for one peer and may switch between them.
 */
async function searchAddresses(addresses: string[], signal: AbortSignal): Promise<string> {
  if (addresses.length === 1) return addresses[0]!;
  const connection = createSearchConnection();
  try {
    const address = await waitForAnswer(connection, addresses, signal);
    if (address) return address;
    throw await diagnoseFailure(connection);
  } finally {
    connection.close();
  }
}

interface SharedConnection {
  address: string;
  connection: RTCPeerConnection;
  /** One for each contact so far. */
  channels: RTCDataChannel[];
  idleTimer?: number;
}

/** Contacts share a connection, because a browser allows a page only a few hundred of them. */
let shared: SharedConnection | undefined;

/**
 * Creates a channel with a new stream ID, by occupying the earlier ones with channels that send nothing. If the last
 * packet of a channel's close is lost, the charger takes a new channel with the same ID for the old one, and closes it.
 */
function createChannel({ connection, channels }: SharedConnection): RTCDataChannel {
  for (const { id } of channels) {
    try {
      if (id !== null) connection.createDataChannel("", { negotiated: true, id });
    } catch {
      // The ID is occupied already.
    }
  }
  const channel = connection.createDataChannel("contact");
  channels.push(channel);
  return channel;
}

export function hasConnection(addresses: string[]): boolean {
  return (
    shared?.connection.connectionState === "connected" &&
    addresses.includes(shared.address) &&
    shared.channels.length < MAX_CHANNEL_COUNT
  );
}

function closeConnection(): void {
  clearTimeout(shared?.idleTimer);
  shared?.connection.close();
  shared = undefined;
}

/** Closes the connection on which no charger has answered, and returns the cause. */
export function closeFailedConnection(): Promise<AppError> {
  const cause = diagnoseFailure(shared?.connection);
  closeConnection();
  return cause;
}

export async function openChargerLink(addresses: string[], signal: AbortSignal): Promise<Link> {
  if (!hasConnection(addresses)) closeConnection();
  const entry = (shared ??= {
    address: await searchAddresses(addresses, signal),
    connection: createConnection(),
    channels: [],
  });
  clearTimeout(entry.idleTimer);
  signal.addEventListener("abort", () => {
    if (shared === entry) entry.idleTimer = window.setTimeout(closeConnection, IDLE_TIMEOUT_MS);
  });
  const link = new Link(createChannel(entry), signal);
  if (!entry.connection.remoteDescription) await negotiateConnection(entry.connection, [entry.address]);
  return link;
}
