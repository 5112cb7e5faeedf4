/** What the driver reads for each failure. */

import { translate } from "./languages";

export function getErrorMessages() {
  return {
    ChargerUnreachable: translate("error-charger-unreachable"),
    LocalNetworkBlocked: translate("error-local-network-blocked"),
    UnsupportedBrowser: translate("error-unsupported-browser"),
    ConnectionLost: translate("error-connection-lost"),
    WrongCharger: translate("error-wrong-charger"),
    ContactFailed: translate("error-contact-failed"),
    OfficeUnreachable: translate("error-office-unreachable"),
    OfficeBusy: translate("error-office-busy"),
    OfficeRefused: translate("error-office-refused"),
    InvalidInvitation: translate("error-invalid-invitation"),
    InvalidRecoveryCode: translate("error-invalid-recovery-code"),
    InvalidLimit: translate("error-invalid-limit"),
    PhoneRefused: translate("error-phone-refused"),
    UnknownWallet: translate("error-unknown-wallet"),
    InvalidBackup: translate("error-invalid-backup"),
    OutdatedBackup: translate("error-outdated-backup"),
    InvalidVoucher: translate("error-invalid-voucher"),
    ForeignVoucher: translate("error-foreign-voucher"),
    TooManyVouchers: translate("error-too-many-vouchers"),
    GuestCreditUnsaved: translate("error-guest-credit-unsaved"),
    StorageFull: translate("error-storage-full"),
    StorageFailed: translate("error-storage-failed"),
    StorageCleared: translate("error-storage-cleared"),
    WalletDamaged: translate("error-wallet-damaged"),
    OpenElsewhere: translate("error-open-elsewhere"),
    PastStop: translate("error-past-stop"),
    TooManyStops: translate("error-too-many-stops"),
    ReserveUnavailable: translate("error-reserve-unavailable"),
    UnavailableCharger: translate("error-unavailable-charger"),
    UnusableCharger: translate("error-unusable-charger"),
    CameraUnavailable: translate("error-camera-unavailable"),
    StopRefused: translate("error-stop-refused"),
    CheckRefused: translate("error-check-refused"),
  };
}

export function describeError(error: unknown): string {
  const messages = getErrorMessages();
  if (error instanceof Error && error.name in messages) return messages[error.name as keyof typeof messages];
  const reason = error instanceof Error ? error.message : String(error);
  return translate("error-unexpected", { reason });
}
