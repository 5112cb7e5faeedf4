/** Selects the screen for the wallet's state and the route. */

import { House, MapPin, ReceiptText, Route, UserRound } from "lucide-preact";
import type { FunctionComponent, VNode } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { translate } from "./languages";
import { route } from "./router";
import { AccountScreen } from "./screens/account";
import { ChargerScreen, ChargersScreen } from "./screens/chargers";
import { FailureScreen } from "./screens/failure";
import { GuestAccountScreen } from "./screens/guest-account";
import { HomeScreen } from "./screens/home";
import { PayScreen } from "./screens/pay";
import { PhonesScreen } from "./screens/phones";
import { ReceiptScreen, ReceiptsScreen } from "./screens/receipts";
import { RevokedScreen } from "./screens/revoked";
import { ScanScreen } from "./screens/scan";
import { TopUpScreen } from "./screens/top-up";
import { PlanScreen, TripsScreen } from "./screens/trips";
import { UsualChargersScreen } from "./screens/usual-chargers";
import { VoucherScreen } from "./screens/voucher";
import { RecoveryScreen, WelcomeScreen } from "./screens/welcome";
import { markReceiptSeen } from "./sessions";
import { fatalError, profile, snapshot, wallet } from "./state";

function listTabs() {
  return [
    { path: "/", label: translate("app-tab-home"), Icon: House },
    { path: "/chargers", label: translate("common-chargers"), Icon: MapPin },
    { path: "/trips", label: translate("common-trips"), Icon: Route },
    { path: "/receipts", label: translate("common-receipts"), Icon: ReceiptText },
    { path: "/account", label: translate("common-account"), Icon: UserRound },
  ];
}

const SCREENS = new Map<string, [screen: FunctionComponent, tab: string]>([
  ["/scan", [ScanScreen, "/"]],
  ["/charge", [PayScreen, "/"]],
  ["/top-up", [TopUpScreen, "/"]],
  ["/voucher", [VoucherScreen, "/"]],
  ["/chargers", [ChargersScreen, "/chargers"]],
  ["/charger", [ChargerScreen, "/chargers"]],
  ["/trips", [TripsScreen, "/trips"]],
  ["/plan", [PlanScreen, "/trips"]],
  ["/receipts", [ReceiptsScreen, "/receipts"]],
  ["/receipt", [ReceiptScreen, "/receipts"]],
  ["/account", [AccountScreen, "/account"]],
  ["/phones", [PhonesScreen, "/account"]],
  ["/usual-chargers", [UsualChargersScreen, "/account"]],
]);

/** A guest's credit comes only from vouchers, and never moves. */
const GUEST_SCREENS = new Map<string, [screen: FunctionComponent, tab: string]>([
  ...[...SCREENS].filter(([, [, tab]]) => tab !== "/trips" && tab !== "/account"),
  ["/top-up", [VoucherScreen, "/"]],
  ["/account", [GuestAccountScreen, "/account"]],
]);

export function App(): VNode {
  const { path, parameters } = route.value;
  const receiptKey = path === "/receipt" ? parameters.get("id") : null;
  // If this write fails, the driver is only shown the receipt once more.
  useLayoutEffect(
    () => void markReceiptSeen(receiptKey).catch(() => undefined),
    [receiptKey, wallet.value?.sessions.length],
  );
  if (fatalError.value) return <FailureScreen error={fatalError.value} />;
  if (!snapshot.value) return <img class="splash" src="/icon.svg" alt={translate("app-starting")} />;
  if (!wallet.value?.isEnrolled && path === "/voucher") return <VoucherScreen key={String(parameters)} />;
  if (!wallet.value?.isEnrolled || path === "/join" || path === "/recover") {
    return path === "/recover" ? <RecoveryScreen /> : <WelcomeScreen key={parameters.get("code")} />;
  }
  const { isGuest } = wallet.value;
  if (!isGuest && !profile.value.usualChargers && !profile.value.isRevoked) return <UsualChargersScreen />;
  const [RoutedScreen, currentTab] = (isGuest ? GUEST_SCREENS : SCREENS).get(path) ?? [HomeScreen, "/"];
  const needsKey = currentTab !== "/receipts" && path !== "/account";
  const Screen = profile.value.isRevoked && needsKey ? RevokedScreen : RoutedScreen;
  return (
    <>
      <Screen key={`${path}?${parameters}`} />
      <nav aria-label={translate("app-navigation")}>
        {listTabs()
          .filter((tab) => !isGuest || tab.path !== "/trips")
          .map((tab) => (
            <a key={tab.path} href={`#${tab.path}`} aria-current={tab.path === currentTab ? "page" : undefined}>
              <tab.Icon />
              {tab.label}
            </a>
          ))}
      </nav>
    </>
  );
}
