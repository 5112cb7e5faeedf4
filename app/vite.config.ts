import { defineConfig } from "vite";
import { VitePWA } from "vite-plugin-pwa";

export default defineConfig({
  worker: { format: "es" },
  plugins: [
    VitePWA({
      // A new version waits for the driver's tap or the next start, so that it never interrupts a payment.
      registerType: "prompt",
      injectRegister: false,
      workbox: {
        globPatterns: ["**/*.{html,js,css,wasm,svg,png}"],
        maximumFileSizeToCacheInBytes: 5_000_000,
        navigateFallbackDenylist: [/^\/api\//],
        clientsClaim: true,
      },
      manifest: {
        name: "Cowbridge charging",
        short_name: "Cowbridge",
        description: "Pay for charging, with or without internet.",
        theme_color: "#14532d",
        background_color: "#f4f6f2",
        icons: [
          { src: "icon-192.png", sizes: "192x192", type: "image/png" },
          { src: "icon-512.png", sizes: "512x512", type: "image/png" },
          { src: "icon-512.png", sizes: "512x512", type: "image/png", purpose: "maskable" },
        ],
      },
    }),
  ],
});
