/** Why a charger sold nothing, and where to go instead. */

import type { VNode } from "preact";
import { CreditList } from "../components/chargers";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { RelayStatus } from "../components/relay";
import { SentCreditNotice } from "../components/transfers";
import { formatEnergy } from "../format";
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

const OUT_OF_SERVICE: Explanation = {
  title: "This charger is out of service",
  advice: "Your credit here is safe. Please use another charger today.",
  cause: "charger",
};

const OWN_CONNECTOR: Explanation = {
  title: "You have already paid for this connector",
  advice: "There is no need to pay again.",
  cause: "session",
};

const EXPLANATIONS: Record<string, Explanation> = {
  NoEscrow: {
    title: "You have no credit at this charger",
    advice: "It has no internet, so credit must be sent here before you come.",
    cause: "credit",
  },
  CreditExhausted: {
    title: "Your credit is used up",
    advice: "What is left at the chargers is needed to repay your advances.",
    cause: "balance",
  },
  CreditInTransit: {
    title: "Your credit has not arrived here yet",
    advice:
      "Your phone may be bringing it: try again once the updates are exchanged. " +
      "Otherwise other drivers' phones carry it here, which takes a few days.",
    cause: "charger",
  },
  UnknownKey: {
    title: "The charger does not recognize this phone",
    advice: "Your account may have moved to another phone. Ask the office for a new invitation code.",
    cause: "account",
  },
  AccountBlocked: {
    title: "Your account is blocked or closed",
    advice: "To learn which, open the app with internet, or contact the office.",
    cause: "account",
  },
  ConnectorUnavailable: {
    title: "This connector is in use or out of order",
    advice: "Check its number, or try another connector.",
    cause: "charger",
  },
  Recovering: { ...OUT_OF_SERVICE, title: "This charger is recovering from a fault" },
  Untrusted: {
    title: "This charger has been taken out of use",
    advice: "The office replaces the credit that you had here, unless it is in doubt. The app collects it by itself.",
    cause: "charger",
  },
  RateLimited: {
    title: "You have started too many sessions here",
    advice: "This charger will serve you again later.",
    cause: "charger",
  },
  PriceExceeded: {
    title: "The charger asks for a price that the office has not set",
    advice: "Try again once the updates are exchanged. If it happens again, tell the office.",
    cause: "charger",
  },
  InvalidPayment: {
    title: "The charger did not accept the payment",
    advice: "Try again. If it happens again, tell the office.",
    cause: "charger",
  },
};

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
    ? OWN_CONNECTOR
    : (EXPLANATIONS[outcome.refusal ?? ""] ?? OUT_OF_SERVICE);
  const canOthersServe = cause === "credit" || cause === "charger";
  const nearest = canOthersServe ? outcome.nearestCredit.slice(0, SHOWN_CHARGER_COUNT) : [];
  const canSendCredit = nearest.length > 0 && !wallet.value!.isGuest;
  return (
    <Screen title="Not started" backHref="#/">
      <Notice kind="error" title={title}>
        {advice}{" "}
        {sessions.length > 0
          ? "This attempt cost nothing. Your earlier payment here stands."
          : "You have paid nothing."}
      </Notice>
      {sessions.map((receipt) => (
        <SessionRow key={receipt.sequence} receipt={receipt} />
      ))}
      {nearest.length > 0 && (
        <>
          <h2>Nearest chargers with your credit</h2>
          <CreditList credits={nearest} origin={charger} />
        </>
      )}
      {canOthersServe && nearest.length === 0 && <p>You have no credit ready at another charger.</p>}
      {cause === "credit" && wallet.value!.reserveWh > 0 && (
        <p>
          You have {formatEnergy(wallet.value!.reserveWh)} at the office. With internet, try again and send it here.
        </p>
      )}
      {(cause === "credit" || cause === "balance") && (
        <a class="button primary" href={canSendCredit ? buildHref("/plan", { charger: charger.name }) : "#/top-up"}>
          {canSendCredit ? "Send credit here for next time" : "Add credit"}
        </a>
      )}
      <button onClick={onRetry}>Try again</button>
      <SentCreditNotice transfers={outcome.transfers} />
      <RelayStatus />
      <OfficeContact />
    </Screen>
  );
}
