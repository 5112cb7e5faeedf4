/** Failures that the driver can act on. The code is the error's `name`, which survives the way out of the worker. */

const MESSAGES = {
  ChargerUnreachable: "The charger does not answer. Check that your phone is on its Wi-Fi, then try again.",
  LocalNetworkBlocked:
    "Your browser needs your permission to reach the charger. Allow the local network when it asks, or in its settings for this site, then try again.",
  UnsupportedBrowser:
    "This browser cannot pay at a charger. Use Chrome, Firefox or Safari, and exempt this site from Lockdown Mode and from extensions that block WebRTC.",
  ConnectionLost: "The connection to the charger was lost. Move closer and try again.",
  WrongCharger: "Your phone is connected to another charger. Move closer, turn Wi-Fi off and on, and try again.",
  ContactFailed: "The app and the charger do not understand each other. Update the app, or use another charger.",
  OfficeUnreachable: "The office cannot be reached. Try again when you have internet.",
  OfficeBusy: "The office is busy. Try again in a minute.",
  OfficeRefused: "The office cannot do this at the moment. Your money is safe. If it lasts, contact the office.",
  InvalidInvitation: "This code is wrong, used or expired. Check it, or ask the office for a new one.",
  InvalidRecoveryCode: "This is not your recovery code. Check it, or ask the office for a new invitation code.",
  InvalidLimit: "Enter the limit as an amount, such as 150.00, or leave it empty.",
  PhoneRefused:
    "The office cannot add this phone. Choose a name that no other phone has, without a slash. For more than ten phones, ask the office.",
  UnknownWallet: "The office has blocked or replaced this phone. Ask it for a new invitation code.",
  InvalidBackup:
    "This file is not a Cowbridge backup, or it is damaged or of another cooperative. Choose another file.",
  OutdatedBackup: "This phone already holds this account, and the backup has nothing newer. Nothing has changed.",
  InvalidVoucher: "This is not a voucher code. Check each of its 20 characters.",
  ForeignVoucher: "This voucher is from another cooperative, or its QR code is damaged. Try typing its code.",
  TooManyVouchers: "This phone holds too many vouchers that are not redeemed. Redeem or remove one first.",
  GuestCreditUnsaved:
    "This would take your guest credit off this phone. Use it up first, or save a backup of it under Account.",
  StorageFull: "Your phone's storage is full. Free some space and try again. Your credit is safe.",
  StorageFailed: "The app cannot use this phone's storage. Free some space if it is full, and open the app again.",
  StorageCleared: "Your browser has deleted the app's data.",
  WalletDamaged: "The wallet on this phone cannot be read.",
  OpenElsewhere: "Cowbridge is open in another window.",
  PastStop: "This date has passed. Choose another one.",
  TooManyStops: "You cannot plan more stops. Cancel one first.",
  ReserveUnavailable:
    "The office has sent nothing. Your credit may still be on its way to it, or this charger takes no more credit.",
  UnavailableCharger: "This charger is closed on that date. Choose another date or charger.",
  UnusableCharger: "This charger is out of use. Choose another one.",
  CameraUnavailable: "The camera is not available. Allow it in your browser's settings, or continue without it.",
  StopRefused:
    "This phone cannot stop this session: the charger does not accept it, or is out of use. Unplug your car.",
  CheckRefused: "The charger does not accept this phone, or is out of use. Ask the office about this payment.",
} as const;

export type ErrorCode = keyof typeof MESSAGES;

export class AppError extends Error {
  constructor(code: ErrorCode, cause?: unknown) {
    super(MESSAGES[code], { cause });
    this.name = code;
  }
}

export function hasCode(error: unknown, code: ErrorCode): boolean {
  return error instanceof Error && error.name === code;
}

/** A browser reports a full disk, unlike an exhausted quota, as it does any other failed write. */
export function isStorageFault(error: unknown): boolean {
  return hasCode(error, "StorageFull") || hasCode(error, "StorageFailed");
}

export function describeError(error: unknown): string {
  if (error instanceof Error && error.name in MESSAGES) return MESSAGES[error.name as ErrorCode];
  return `Something went wrong: ${error instanceof Error ? error.message : String(error)}`;
}
