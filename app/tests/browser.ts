import { execSync } from "node:child_process";

export const launchOptions = {
  executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
  // For machines whose only network interface is loopback.
  args: ["--allow-loopback-in-peer-connection"],
};
