//! Reflectance spectra as CSV: wavelengths in nanometres in the first column, then one named
//! column for each spectrum. An empty cell or `NaN` marks a band that was not measured.

use anyhow::{Context, Result, ensure};

#[derive(Clone, Debug, PartialEq)]
pub struct Spectra {
    /// Strictly rising.
    pub wavelengths_nm: Vec<f64>,
    /// Names, and one reflectance for each wavelength, or NaN.
    pub columns: Vec<(String, Vec<f64>)>,
}

impl Spectra {
    pub fn parse(csv: &[u8]) -> Result<Self> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(csv);
        let names = reader.headers()?.iter().skip(1);
        let columns = names.map(|name| (name.to_owned(), Vec::new())).collect();
        let mut spectra = Self { wavelengths_nm: Vec::new(), columns };
        for (line, record) in (2..).zip(reader.deserialize::<Vec<Option<f64>>>()) {
            let row: Vec<_> = record?.into_iter().map(|cell| cell.unwrap_or(f64::NAN)).collect();
            spectra.push(&row).with_context(|| format!("line {line}"))?;
        }
        ensure!(!spectra.columns.is_empty(), "it has no column after the wavelengths");
        ensure!(spectra.wavelengths_nm.len() >= 2, "it has fewer than two wavelengths");
        Ok(spectra)
    }

    fn push(&mut self, row: &[f64]) -> Result<()> {
        ensure!(!row.iter().any(|value| value.is_infinite()), "a value is infinite");
        let (&wavelength, values) = row.split_first().context("the row is empty")?;
        ensure!(!wavelength.is_nan(), "the wavelength is missing");
        ensure!(self.wavelengths_nm.last() < Some(&wavelength), "wavelengths must rise");
        self.wavelengths_nm.push(wavelength);
        for ((_, column), &value) in self.columns.iter_mut().zip(values) {
            column.push(value);
        }
        Ok(())
    }

    pub fn to_csv(&self) -> Vec<u8> {
        let write = || {
            let mut writer = csv::Writer::from_writer(Vec::new());
            writer.write_field("wavelength_nm")?;
            writer.write_record(self.columns.iter().map(|(name, _)| name))?;
            for (k, wavelength) in self.wavelengths_nm.iter().enumerate() {
                writer.write_field(wavelength.to_string())?;
                writer.write_record(self.columns.iter().map(|(_, it)| format!("{:.4}", it[k])))?;
            }
            anyhow::Ok(writer.into_inner()?)
        };
        write().expect("equal rows can be written to memory")
    }

    /// Interpolates every column at these wavelengths, which must lie within its own.
    pub fn resample(&self, wavelengths_nm: &[f64]) -> Self {
        let own = &self.wavelengths_nm;
        let at = |values: &[f64], wavelength: f64| {
            let k = own.partition_point(|&it| it < wavelength).clamp(1, own.len() - 1);
            let share = (wavelength - own[k - 1]) / (own[k] - own[k - 1]);
            values[k - 1] + share * (values[k] - values[k - 1])
        };
        let columns = self.columns.iter().map(|(name, values)| {
            (name.clone(), wavelengths_nm.iter().map(|&it| at(values, it)).collect())
        });
        Self { wavelengths_nm: wavelengths_nm.to_vec(), columns: columns.collect() }
    }
}
