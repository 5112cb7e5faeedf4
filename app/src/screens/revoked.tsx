/** Replaces every screen that spends or adds credit, while the office does not accept the wallet's key. */

import type { VNode } from "preact";
import { Notice, Screen } from "../components/layout";
import { OfficeContact } from "../components/notices";
import { formatEnergy } from "../format";
import { translate } from "../languages";
import { profile, wallet } from "../state";

function getExplanations() {
  return {
    blocked: translate("revoked-blocked"),
    replaced: translate("revoked-replaced"),
    unknown: translate("revoked-unknown"),
  };
}

export function RevokedScreen(): VNode {
  return (
    <Screen
      title={profile.value.revocation === "closed" ? translate("revoked-title") : translate("common-your-credit")}
    >
      <RevocationDetails />
    </Screen>
  );
}

export function RevocationDetails(): VNode {
  const { revocation = "unknown" } = profile.value;
  return (
    <>
      {revocation === "closed" ? (
        <Notice kind="info" title={translate("revoked-closed")}>
          {translate("revoked-closed-hint")}
        </Notice>
      ) : (
        <>
          <Notice kind="error" title={translate("revoked-cannot-pay")}>
            {getExplanations()[revocation]}
          </Notice>
          <section class="hero" aria-label={translate("common-balance")}>
            <p class="figure">{formatEnergy(wallet.value!.totalWh)}</p>
            <p>{translate("revoked-last-known")}</p>
          </section>
        </>
      )}
      <a class="button" href="#/join">
        {translate("common-new-invitation")}
      </a>
      <OfficeContact />
    </>
  );
}
