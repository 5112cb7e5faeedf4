use std::fmt::Display;

use wasm_bindgen::JsValue;

/// The failures that `app/src/errors.ts` explains to the driver, under the same names.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ErrorCode {
    ContactFailed,
    ForeignVoucher,
    InvalidBackup,
    InvalidVoucher,
    OfficeRefused,
    PastStop,
    TooManyStops,
    TooManyVouchers,
    UnavailableCharger,
    UnusableCharger,
    WalletDamaged,
    WrongCharger,
}

impl ErrorCode {
    /// Returns a JavaScript `Error` with this code as its `name`.
    pub fn build_error(self, cause: impl Display) -> JsValue {
        let error = js_sys::Error::new(&cause.to_string());
        error.set_name(&format!("{self:?}"));
        error.into()
    }
}

pub(crate) trait WithCode<T> {
    fn with_code(self, code: ErrorCode) -> Result<T, JsValue>;
}

impl<T, E: Display> WithCode<T> for Result<T, E> {
    fn with_code(self, code: ErrorCode) -> Result<T, JsValue> {
        self.map_err(|cause| code.build_error(cause))
    }
}
