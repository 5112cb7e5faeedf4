/** Why a charger sold nothing, and where to go instead. */

import type { VNode } from "preact";
import { CreditList } from "../components/chargers";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { RelayStatus } from "../components/relay";
import { SentCreditNotice } from "../components/transfers";
import { formatEnergy } from "../format";
import { translate } from "../languages";
import { buildHref } from "../router";
import { runningReceipts } from "../sessions";
import { wallet } from "../state";
import type { Charger, Outcome } from "../types";
import { SessionRow } from "./session";

const SHOWN_CHARGER_COUNT = 3;

interface Explanation {
  title: string;
  advice: string;
  /** What must change before the driver can charge. */
  cause: "balance" | "credit" | "charger" | "account" | "session";
}

function explainOutOfService(): Explanation {
  return {
    title: translate("refusal-out-of-service"),
    advice: translate("refusal-out-of-service-hint"),
    cause: "charger",
  };
}

function explainOwnConnector(): Explanation {
  return {
    title: translate("refusal-own-connector"),
    advice: translate("refusal-own-connector-hint"),
    cause: "session",
  };
}

function getExplanations(): Record<string, Explanation> {
  return {
    NoEscrow: {
      title: translate("common-no-credit-here"),
      advice: translate("refusal-no-credit-hint"),
      cause: "credit",
    },
    CreditExhausted: {
      title: translate("refusal-exhausted"),
      advice: translate("refusal-exhausted-hint"),
      cause: "balance",
    },
    CreditInTransit: {
      title: translate("refusal-in-transit"),
      advice: translate("refusal-in-transit-hint"),
      cause: "charger",
    },
    UnknownKey: {
      title: translate("refusal-unknown-key"),
      advice: translate("refusal-unknown-key-hint"),
      cause: "account",
    },
    AccountBlocked: {
      title: translate("refusal-blocked"),
      advice: translate("refusal-blocked-hint"),
      cause: "account",
    },
    ConnectorUnavailable: {
      title: translate("refusal-connector"),
      advice: translate("refusal-connector-hint"),
      cause: "charger",
    },
    Recovering: { ...explainOutOfService(), title: translate("refusal-recovering") },
    Untrusted: {
      title: translate("chargers-retired"),
      advice: translate("chargers-retired-hint"),
      cause: "charger",
    },
    RateLimited: {
      title: translate("refusal-rate-limited"),
      advice: translate("refusal-rate-limited-hint"),
      cause: "charger",
    },
    PriceExceeded: {
      title: translate("refusal-price"),
      advice: translate("refusal-price-hint"),
      cause: "charger",
    },
    InvalidPayment: {
      title: translate("refusal-invalid"),
      advice: translate("refusal-invalid-hint"),
      cause: "charger",
    },
  };
}

export function RefusalScreen(props: {
  charger: Charger;
  outcome: Outcome;
  connector?: number;
  onRetry: () => void;
}): VNode {
  const { charger, outcome, connector, onRetry } = props;
  const sessions = runningReceipts.value.filter((receipt) => receipt.charger === charger.id);
  const isOwnConnector =
    outcome.refusal === "ConnectorUnavailable" && sessions.some((receipt) => receipt.connector === connector);
  const { title, advice, cause } = isOwnConnector
    ? explainOwnConnector()
    : (getExplanations()[outcome.refusal ?? ""] ?? explainOutOfService());
  const canOthersServe = cause === "credit" || cause === "charger";
  const nearest = canOthersServe ? outcome.nearestCredit.slice(0, SHOWN_CHARGER_COUNT) : [];
  const canSendCredit = nearest.length > 0 && !wallet.value!.isGuest;
  return (
    <Screen title={translate("refusal-title")} backHref="#/">
      <Notice kind="error" title={title}>
        {advice} {sessions.length > 0 ? translate("refusal-earlier-payment") : translate("refusal-unpaid")}
      </Notice>
      {sessions.map((receipt) => (
        <SessionRow key={receipt.sequence} receipt={receipt} />
      ))}
      {nearest.length > 0 && (
        <>
          <h2>{translate("refusal-nearest")}</h2>
          <CreditList credits={nearest} origin={charger} />
        </>
      )}
      {canOthersServe && nearest.length === 0 && <p>{translate("refusal-no-other-credit")}</p>}
      {cause === "credit" && wallet.value!.reserveWh > 0 && (
        <p>{translate("refusal-reserve", { energy: formatEnergy(wallet.value!.reserveWh) })}</p>
      )}
      {(cause === "credit" || cause === "balance") && (
        <a class="button primary" href={canSendCredit ? buildHref("/plan", { charger: charger.name }) : "#/top-up"}>
          {canSendCredit ? translate("refusal-send-credit") : translate("common-add-credit")}
        </a>
      )}
      <button onClick={onRetry}>{translate("common-retry")}</button>
      <SentCreditNotice transfers={outcome.transfers} />
      <RelayStatus />
      <OfficeContact />
    </Screen>
  );
}
