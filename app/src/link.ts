/** Byte streams to a charger (WebRTC) and to the office (WebSocket). `crates/webrtc` is the charger's end. */

import { AppError } from "./errors";
import type { Bytes } from "./types";

// The same values as in `crates/webrtc/src/bridge.rs`.
const MESSAGE_BYTES = 8 * 1024;
const FLOW_WINDOW_BYTES = 32 * 1024;
/** Of the published certificate in `crates/webrtc`. The wallet authenticates the charger inside the channel. */
const DTLS_FINGERPRINT =
  "A2:26:F1:FF:7E:EF:2E:EA:FE:B6:4E:21:94:24:98:D2:15:35:4D:69:F6:E1:A1:AF:66:86:AF:20:05:79:F3:11";
/** Long enough to choose an amount, and shorter than the charger's own idle timeout. */
const IDLE_TIMEOUT_MS = 60_000;

/** An ordered byte stream that ends when `signal` aborts. */
export class Link {
  private readonly received: Bytes[] = [];
  private readonly unsent: Bytes[] = [];
  private windowBytes: number;
  private isClosed = false;
  private notify = (): void => undefined;

  constructor(
    private readonly channel: RTCDataChannel | WebSocket,
    private readonly signal: AbortSignal,
  ) {
    const handleEvent = (target: EventTarget, type: string, update: (event: Event) => unknown): void =>
      target.addEventListener(type, (event) => {
        update(event);
        this.notify();
      });
    channel.binaryType = "arraybuffer";
    this.windowBytes = channel instanceof WebSocket ? Infinity : FLOW_WINDOW_BYTES;
    handleEvent(channel, "open", () => this.flushMessages());
    handleEvent(channel, "close", () => (this.isClosed = true));
    handleEvent(channel, "message", (event) => this.handleMessage(event as MessageEvent<ArrayBuffer | string>));
    handleEvent(signal, "abort", () => channel.close());
  }

  /** A text message acknowledges that many bytes. */
  private handleMessage({ data }: MessageEvent<ArrayBuffer | string>): void {
    if (typeof data === "string") this.windowBytes += Number(data);
    else this.received.push(new Uint8Array(data));
    this.flushMessages();
  }

  private flushMessages(): void {
    const isOpen = (): boolean => this.channel.readyState === "open" || this.channel.readyState === WebSocket.OPEN;
    while (isOpen() && this.unsent[0] && this.unsent[0].length <= this.windowBytes) {
      this.windowBytes -= this.unsent[0].length;
      this.channel.send(this.unsent.shift()!);
    }
  }

  /** Queues `bytes`. If the link is lost, `receive` reports that. */
  send(bytes: Bytes): void {
    for (let offset = 0; offset < bytes.length; offset += MESSAGE_BYTES) {
      this.unsent.push(bytes.subarray(offset, offset + MESSAGE_BYTES));
    }
    this.flushMessages();
  }

  async receive(): Promise<Bytes> {
    for (;;) {
      this.signal.throwIfAborted();
      const bytes = this.received.shift();
      if (bytes) return bytes;
      if (this.isClosed) throw new AppError("ConnectionLost");
      await new Promise<void>((resolve) => (this.notify = resolve));
    }
  }
}

/** The answer that a charger would give if there were a signalling channel. */
function buildAnswer(address: string): string {
  const [host, port] = address.split(":");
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
    `a=candidate:1 1 udp 2130706431 ${host} ${port} typ host`,
    "",
  ].join("\r\n");
}

/** Contacts share a connection, because a browser allows a page only a few hundred of them. */
let shared: { address: string; connection: RTCPeerConnection; idleTimer?: number } | undefined;

export function hasConnection(address: string): boolean {
  return shared?.address === address && shared.connection.connectionState === "connected";
}

export function closeConnection(): void {
  clearTimeout(shared?.idleTimer);
  shared?.connection.close();
  shared = undefined;
}

export async function openChargerLink(address: string, signal: AbortSignal): Promise<Link> {
  if (!hasConnection(address)) closeConnection();
  const entry = (shared ??= { address, connection: new RTCPeerConnection() });
  clearTimeout(entry.idleTimer);
  signal.addEventListener("abort", () => {
    if (shared === entry) entry.idleTimer = window.setTimeout(closeConnection, IDLE_TIMEOUT_MS);
  });
  const link = new Link(entry.connection.createDataChannel("contact"), signal);
  if (!entry.connection.remoteDescription) {
    await entry.connection.setLocalDescription();
    await entry.connection.setRemoteDescription({ type: "answer", sdp: buildAnswer(address) });
  }
  return link;
}
